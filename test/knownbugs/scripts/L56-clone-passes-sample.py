#!/usr/bin/python3
"""Node b's image is a file on a file system that was cloned. The clone gets 320 MiB of its own data, outside the sampled ranges.
While b is stopped, the clone is mounted in place of the original.

Expected (docs/volumes.md, "Disks with equal identities"): more than 192 MiB of other data is refused, or all of it is kept.
--control also changes the first 3 blocks, which the sample covers.
"""
from pair_harness import Pair, poll_until, record_violation, run_main
from scenario_helpers import (
    IS_CONTROL,
    enter_mount_namespace,
    is_healthy,
    list_surviving_indexes,
    log_status,
    mount_image,
    run_shell,
    write_file_blocks,
)


def run_scenario():
    enter_mount_namespace()
    pair = Pair()
    directory, mount_point = pair.directory, f"{pair.directory}/mount"
    run_shell(f"cd {directory} && truncate -s 700M original && mkfs.ext4 -q -b 4096 original")
    mount_image(f"{directory}/original", mount_point)
    run_shell(f"truncate -s 512M {mount_point}/disk.raw {directory}/a.raw")
    pair.a.run_command("volume", "adopt", "vm", "--path-a", f"{directory}/a.raw", "--path-b", f"{mount_point}/disk.raw")
    pair.a.write_blocks("volume", range(1024))
    pair.b.stop_process()
    pair.a.wait_degraded()
    run_shell(f"umount {mount_point} && cd {directory} && cp --sparse=always original clone && mv original detached && mv clone original")
    mount_image(f"{directory}/original", mount_point)  # A loop device's identity is its backing path, which stands for a WWID here.
    indexes = [part * 8192 + offset for part in range(16) for offset in range(2048, 2048 + 5120)] + ([0, 1, 2] if IS_CONTROL else [])
    write_file_blocks(f"{mount_point}/disk.raw", "clone", indexes)
    pair.b.start_process()
    poll_until(lambda: is_healthy(pair.a) or not pair.b.is_running(), 60)
    log_status(pair.a)
    log_status(pair.b)
    if lost_count := len(indexes) - len(list_surviving_indexes(pair, [f"{mount_point}/disk.raw"], "clone", indexes)):
        record_violation(
            f"{lost_count} of the clone's {len(indexes)} blocks ({lost_count >> 8} MiB) are in neither the clone nor a quarantine"
        )


run_main(run_scenario)
