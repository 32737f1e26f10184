#!/usr/bin/python3
"""The nodes cannot see root's processes (hidepid=2). A VM starts on vhost-user while root's `qemu-img convert` reads its volume.

Expected: the VM boots. --control mounts /proc with hidepid=0.
"""
import subprocess
from pathlib import Path

from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import MIB, cleanup_actions, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL
from unprivileged_pair import create_unprivileged_pair

GUEST_SCRIPT = "dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct && echo written; read line"


def run_scenario():
    pair = create_unprivileged_pair(hidepid=0 if IS_CONTROL else 2)
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("data", range(4096))
    initramfs_path, copy_path = build_initramfs(pair.directory, GUEST_SCRIPT), Path(pair.directory, "copy.raw")
    uri = f"nbd+unix:///vm?socket={pair.a.directory}/nbd.sock"
    tool = subprocess.Popen(["qemu-img", "convert", "-r", "100K", "-f", "raw", "-O", "raw", uri, copy_path])
    cleanup_actions.append(tool.kill)
    wait_until(copy_path.exists, 30, "qemu-img has opened the volume")
    guest = Guest(pair.directory, initramfs_path, build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock"))
    refusal = f"attached to the VM of process {tool.pid}"
    wait_until(lambda: refusal in pair.a.read_log() or guest.find_line("written"), 90, "the VM has written or is refused")
    if refusal in pair.a.read_log():
        record_violation(f"the VM is refused while qemu-img reads: {refusal}")


run_main(run_scenario)
