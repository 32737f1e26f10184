#!/usr/bin/python3
"""Node a serves alone and acknowledges 320 MiB of flushed writes. Its metadata and the witness are then restored to before that.
The image holds the only copy of those writes, and the automatic repair overwrites it from b.

Expected: every overwritten block is in the quarantine, or the repair stops. --control writes 128 MiB.
With the argument "unwritable", 1 MiB is written, and no file can be created in the quarantine. --control then leaves it writable.
"""
import signal

from pair_harness import MIB, Pair, cleanup_actions, poll_until, record_violation, run_main
from scenario_helpers import (
    IS_CONTROL,
    clear_run_directory,
    enter_mount_namespace,
    is_healthy,
    list_surviving_indexes,
    log_status,
    restore_in_place,
    run_shell,
)


def run_scenario(fault="full"):
    enter_mount_namespace()
    pair, indexes = Pair(), range((1 if fault == "unwritable" else 128 if IS_CONTROL else 320) * 256)
    paths = pair.create_volume(384 * MIB)
    pair.a.write_blocks("old", range(1024))
    pair.signal_nodes(signal.SIGTERM)
    pair.witness.stop_process()
    run_shell(f"cp -a {pair.a.directory}/metadata {pair.witness.directory}/etcd {pair.directory}/")
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    pair.signal_nodes(signal.SIGTERM)
    run_shell(f"cd {pair.directory} && rm -r metadata && cp -a {pair.a.directory}/metadata .")
    pair.a.start_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.stop_process()
    pair.witness.stop_process()
    restore_in_place(f"{pair.directory}/metadata", f"{pair.a.directory}/metadata")
    restore_in_place(f"{pair.directory}/etcd", f"{pair.witness.directory}/etcd")
    clear_run_directory(*pair.nodes)
    if fault == "unwritable" and not IS_CONTROL:
        quarantine_directory = f"{pair.a.directory}/metadata/quarantine"
        run_shell(f"mkdir -p {quarantine_directory} && mount -t tmpfs -o ro tmpfs {quarantine_directory}")
        cleanup_actions.insert(1, lambda: run_shell(f"umount -l {quarantine_directory}"))
    pair.witness.start_process()
    pair.start_nodes()
    poll_until(lambda: is_healthy(pair.a), 60)
    log_status(pair.a)
    if lost_count := len(indexes) - len(list_surviving_indexes(pair, paths, "new", indexes)):
        record_violation(f"{lost_count} of {len(indexes)} flushed blocks ({lost_count >> 8} MiB) are in no image and no quarantine")


run_main(run_scenario)
