#!/usr/bin/python3
"""A volume is grown while its VM is paused. The VM is saved, and restored on the other node after a switchover.

Expected (docs/vhost-user.md): the guest sees the new size when its device starts. --control restores it on the same node.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL

GUEST_SCRIPT = 'while true; do echo "size=$(blockdev --getsize64 /dev/vda)"; sleep 1; done'


def run_scenario():
    pair = Pair()
    pair.create_volume(64 * MIB)
    initramfs_path, save_path = build_initramfs(pair.directory, GUEST_SCRIPT), f"{pair.directory}/saved"
    guest = Guest(pair.directory, initramfs_path, build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock"))
    guest.wait_for_line(f"size={64 * MIB}")
    guest.run_monitor_command("stop")
    pair.a.run_command("volume", "resize", "vm", "--size", 128 * MIB)
    guest.save_state(save_path)
    if not IS_CONTROL:
        pair.wait_in_sync().run_command("switchover")
    guest = Guest(pair.directory, initramfs_path, build_vhost_arguments(f"{pair.wait_in_sync().directory}/vhost/vm.sock"), save_path)
    guest.resume_restored()
    guest.wait_for_line("size=")
    if not poll_until(lambda: guest.find_line(f"size={128 * MIB}"), 10):
        record_violation(f"expected size={128 * MIB} in the guest, got {guest.lines[-1]}")


run_main(run_scenario)
