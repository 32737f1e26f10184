#!/usr/bin/python3
"""The node runs as another user than QEMU, as under libvirt. A VM with a DIMM boots Linux, whose driver resets the disk.
The VM is paused before QEMU has reconnected, and saved after that.

Expected: the VM can be saved and restored. --control has no DIMM.
"""
import time

import guest_vm
from guest_vm import Guest, build_initramfs, build_vhost_arguments, build_vmstate_arguments
from pair_harness import poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL
from unprivileged_pair import create_unprivileged_pair

GUEST_SCRIPT = 'while :; do dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct 2>/dev/null && echo "read completed"; sleep 0.2; done'


def is_disconnected(guest):
    return any(
        device["filename"].startswith("disconnected:") and "vm.sock" in device["filename"]
        for device in guest.run_monitor_command("query-chardev")
    )


def run_scenario():
    pair = create_unprivileged_pair()
    pair.create_volume("16M")
    # A reconnection after 5 s leaves the guest time for its first request, even on a busy machine.
    arguments = [argument.replace("reconnect=1", "reconnect=5") for argument in build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock")]
    arguments += build_vmstate_arguments(pair.a.directory)
    if not IS_CONTROL:
        arguments += ["-object", "memory-backend-memfd,id=dimm-memory,size=128M,share=on", "-device", "pc-dimm,id=dimm,memdev=dimm-memory"]
    guest_vm.INIT_SCRIPT = guest_vm.INIT_SCRIPT.replace("do insmod", 'do echo "loading $module"; insmod')
    initramfs_path, save_path = build_initramfs(pair.directory, GUEST_SCRIPT), f"{pair.directory}/state"
    guest = Guest(pair.directory, initramfs_path, arguments)
    guest.wait_for_line("virtio_blk.ko")
    poll_until(lambda: is_disconnected(guest), 5)
    time.sleep(2.5)
    guest.run_monitor_command("stop")
    wait_until(lambda: not is_disconnected(guest), 20, "QEMU reconnects")
    time.sleep(1)
    try:
        guest.save_state(save_path)
    except RuntimeError:
        record_violation(f"the save has failed: {guest.lines}")
        return
    guest = Guest(pair.directory, initramfs_path, arguments, save_path)
    try:
        guest.resume_restored()
        guest.wait_for_line("read completed", 20)
    except (OSError, ValueError):
        poll_until(lambda: guest.find_line("last_avail_idx"), 2)
        record_violation(f"the restore has failed: {guest.lines}")


run_main(run_scenario)
