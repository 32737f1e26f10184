#!/usr/bin/python3
"""A volume is grown while its VM is paused, and the VM is then saved and restored. The guest never learns the new size,
and repeating `volume resize` does not tell it either.

Expected (docs/vhost-user.md, "What the guest sees"): "If QEMU is disconnected or the device is stopped, seen when the device next starts".

--control resumes the paused VM instead of saving it.
TWINDISK_BIN names the directory of the binaries, and TWINDISK_TEST_KERNEL the output of scripts/fetch-test-kernel.sh.
Exit status: 1 if the fault shows, 0 if not, 2 on a setup error.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments

from pair_harness import MIB, Pair, poll_until, record_violation, run_main

GUEST_SCRIPT = 'while true; do echo "size=$(blockdev --getsize64 /dev/vda)"; sleep 1; done'


def run_scenario(*flags):
    pair = Pair()
    pair.create_volume(64 * MIB)
    initramfs_path, save_path = build_initramfs(pair.directory, GUEST_SCRIPT), f"{pair.directory}/saved"
    disk_arguments = build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock")
    guest = Guest(pair.directory, initramfs_path, disk_arguments)
    guest.wait_for_line(f"size={64 * MIB}")
    guest.run_monitor_command("stop")
    pair.a.run_command("volume", "resize", "vm", "--size", 128 * MIB)
    if "--control" not in flags:
        guest.save_state(save_path)
        guest = Guest(pair.directory, initramfs_path, disk_arguments, save_path)
    guest.resume_restored()
    guest.wait_for_line("size=", first_index=len(guest.lines))
    pair.a.run_command("volume", "resize", "vm", "--size", 128 * MIB, check=False)
    if not poll_until(lambda: guest.find_line(f"size={128 * MIB}"), 10):
        record_violation(f"expected size={128 * MIB} in the guest, got {guest.lines[-1]}")


run_main(run_scenario)
