#!/usr/bin/python3
"""A volume is grown while its VM is paused. The VM is saved without the dbus-vmstate object, and restored after `volume allow-restore`.

Expected (docs/reference/vhost-user.md): the guest sees the new size when its device starts. --control gives the VM that object.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments, build_vmstate_arguments
from pair_harness import MIB, Pair, record_violation, run_main
from scenario_helpers import IS_CONTROL

# The guest's clock gives the announcement 5 s, however slow the host is.
GUEST_SCRIPT = 'echo ready; read line; sleep 5; echo "size=$(blockdev --getsize64 /dev/vda)"'


def run_scenario():
    pair = Pair()
    pair.create_volume(64 * MIB)
    initramfs_path, save_path = build_initramfs(pair.directory, GUEST_SCRIPT), f"{pair.directory}/saved"
    arguments = build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock", 1)
    arguments += build_vmstate_arguments(pair.a.directory) if IS_CONTROL else []
    guest = Guest(pair.directory, initramfs_path, arguments)
    guest.wait_for_line("ready")
    guest.run_monitor_command("stop")
    pair.a.run_command("volume", "resize", "vm", "--size", 128 * MIB)
    guest.save_state(save_path)
    pair.a.run_command("volume", "allow-restore", "vm")
    guest = Guest(pair.directory, initramfs_path, arguments, save_path)
    guest.resume_restored()
    guest.send_line()
    if (line := guest.wait_for_line("size=")) != f"size={128 * MIB}":
        record_violation(f"expected size={128 * MIB} in the guest, got {line}")


run_main(run_scenario)
