#!/usr/bin/python3
"""Node b's image is on a file system that is cloned, and the clone gets other data in every block.
Node b reboots with the clone in place of the original, and a guest writes the volume.

Expected: the clone is refused, or its data is kept. --control exchanges the file system without a reboot.
"""
import subprocess

from lost_blocks import count_lost_blocks
from pair_harness import BLOCK_SIZE, MIB, Pair, cleanup_actions, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, enter_mount_namespace, log_status, run_shell

VOLUME_BYTES = 288 * MIB


def run_scenario():
    enter_mount_namespace()
    pair, indexes = Pair(), range(VOLUME_BYTES // BLOCK_SIZE)
    directory, mount_point = pair.directory, f"{pair.directory}/mount"
    image_path = f"{mount_point}/b.raw"
    # A loop device's identity is its backing path, which stands for a WWID here.
    mount_command = f"mount -o loop {directory}/disk {mount_point}"
    run_shell(f"mkdir {mount_point} && truncate -s 400M {directory}/disk && mkfs.ext4 -q -b 4096 {directory}/disk && {mount_command}")
    cleanup_actions.insert(1, lambda: subprocess.run(["umount", "-l", mount_point]))
    run_shell(f"truncate -s {VOLUME_BYTES} {directory}/a.raw {image_path}")
    pair.a.run_command("volume", "adopt", "vm", "--path-a", f"{directory}/a.raw", "--path-b", image_path)
    pair.a.write_blocks("old", range(1024))
    pair.b.kill_process()
    pair.a.wait_degraded()
    run_shell(f"umount {mount_point} && cd {directory} && mv disk original && cp --sparse=always original disk && {mount_command}")
    with open(image_path, "r+b") as image:
        image.writelines(make_block("clone", index) for index in indexes)
    run_shell(f"sync {image_path}")
    if not IS_CONTROL:
        clear_run_directory(pair.b)
        run_shell(f"cat /proc/sys/kernel/random/uuid >{directory}/boot_id")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        pair.b.command_prefix = ["unshare", "--mount", "sh", "-c", script, f"{directory}/boot_id"]
    pair.b.start_process()
    wait_until(lambda: pair.is_in_sync() or "accept-image" in pair.b.read_log(), 120, "b is in sync, or refuses the clone")
    log_status(pair.b)
    pair.a.write_blocks("new", indexes)
    pair.b.stop_process()
    if lost_count := count_lost_blocks(pair, [image_path], "clone", indexes):
        record_violation(f"{lost_count} of the clone's {len(indexes)} blocks are in neither the clone nor a quarantine")


run_main(run_scenario)
