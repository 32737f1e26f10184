#!/usr/bin/python3
"""Node b's image is a file on a file system that was cloned. The clone gets 320 MiB of its own data, outside the sampled ranges.
Node b reboots with the clone in place of the original, and a guest writes those blocks.

Expected: the clone is refused, or all its data is kept. --control exchanges the file system without a reboot.
"""
from pair_harness import Pair, record_violation, run_main, wait_until
from scenario_helpers import (
    IS_CONTROL,
    clear_run_directory,
    enter_mount_namespace,
    list_surviving_indexes,
    mount_image,
    run_shell,
    write_file_blocks,
)


def is_in_sync_or_refused(pair):
    return pair.a.get_status().get("state") == "in-sync" or "accept-image" in str(pair.b.get_status().get("problems")) + pair.b.read_log()


def run_scenario():
    enter_mount_namespace()
    pair = Pair()
    directory, mount_point = pair.directory, f"{pair.directory}/mount"
    run_shell(f"cd {directory} && truncate -s 700M original && mkfs.ext4 -q -b 4096 original")
    mount_image(f"{directory}/original", mount_point)
    run_shell(f"truncate -s 512M {mount_point}/disk.raw {directory}/a.raw")
    pair.a.run_command("volume", "adopt", "vm", "--path-a", f"{directory}/a.raw", "--path-b", f"{mount_point}/disk.raw")
    pair.a.write_blocks("volume", range(1024))
    pair.b.kill_process()
    pair.a.wait_degraded()
    run_shell(f"umount {mount_point} && cd {directory} && cp --sparse=always original clone && mv original detached && mv clone original")
    mount_image(f"{directory}/original", mount_point)  # A loop device's identity is its backing path, which stands for a WWID here.
    ranges = [range(part * 8192 + 2048, part * 8192 + 7168) for part in range(16)]
    indexes = [index for block_range in ranges for index in block_range]
    write_file_blocks(f"{mount_point}/disk.raw", "clone", indexes)
    if not IS_CONTROL:
        clear_run_directory(pair.b)
    pair.b.start_process()
    wait_until(lambda: is_in_sync_or_refused(pair), 180, "b is in sync or refuses the clone")
    for block_range in ranges:
        pair.a.write_blocks("guest", block_range)
    pair.b.stop_process()
    if lost_count := len(indexes) - len(list_surviving_indexes(pair, [f"{mount_point}/disk.raw"], "clone", indexes)):
        record_violation(f"{lost_count} of the clone's {len(indexes)} blocks are in neither the clone nor a quarantine")


run_main(run_scenario)
