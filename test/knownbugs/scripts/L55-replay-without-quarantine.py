#!/usr/bin/python3
"""A sole node dies with logged writes that its image lacks. Another program writes those blocks of the image.
The node reboots, and cannot create a file in its quarantine.

Expected: the replay keeps the bytes that it overwrites, or waits. --control leaves the quarantine writable.
"""
from pair_harness import BLOCK_SIZE, Pair, cleanup_actions, make_block, record_violation, run_main
from scenario_helpers import (
    IS_CONTROL,
    clear_run_directory,
    enter_mount_namespace,
    list_surviving_indexes,
    log_status,
    run_shell,
    write_file_blocks,
)


def run_scenario():
    enter_mount_namespace()
    pair, indexes = Pair(), range(100, 104)
    paths = pair.create_volume("100G")
    pair.b.stop_process()
    pair.a.wait_degraded()
    handle = pair.a.open_export()
    handle.pwrite(b"".join(make_block("logged", index) for index in indexes), indexes.start * BLOCK_SIZE)
    pair.a.kill_process()
    clear_run_directory(pair.a)
    write_file_blocks(paths[0], "foreign", indexes)
    if not IS_CONTROL:
        quarantine_directory = f"{pair.a.directory}/metadata/quarantine"
        run_shell(f"mkdir -p {quarantine_directory} && mount -t tmpfs -o ro tmpfs {quarantine_directory}")
        cleanup_actions.insert(1, lambda: run_shell(f"umount -l {quarantine_directory}"))
    pair.a.start_process()
    pair.a.wait_serving(40)
    log_status(pair.a)
    pair.a.stop_process()
    if lost_count := len(indexes) - len(list_surviving_indexes(pair, paths, "foreign", indexes)):
        record_violation(f"the replay overwrote {lost_count} blocks that are in no quarantine")


run_main(run_scenario)
