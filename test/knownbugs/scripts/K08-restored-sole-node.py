#!/usr/bin/python3
"""A block-level snapshot is taken of a node that serves alone. It then acknowledges flushed writes, is restored from the snapshot, and reboots.
The witness is emptied meanwhile, and the excluded peer returns.

Expected: the flushed writes are served, or their loss is reported, or no node serves. --control omits the restore.
"""
import shutil

from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status, restore_in_place


def run_scenario():
    pair, indexes = Pair(), range(100)
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", indexes)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("degraded", indexes)
    pair.a.stop_process()
    pair.a.copy_store(f"{pair.directory}/snapshot")
    pair.a.start_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.stop_process()
    pair.witness.stop_process()
    shutil.rmtree(f"{pair.witness.directory}/etcd")
    for name in () if IS_CONTROL else ("metadata", "volumes"):
        restore_in_place(f"{pair.directory}/snapshot/{name}", f"{pair.a.directory}/{name}")
    clear_run_directory(pair.a)
    pair.witness.start_process()
    pair.start_nodes()
    if not poll_until(pair.is_in_sync, 35):
        return log_status(pair.a)
    versions = pair.find_primary().read_versions(indexes)
    _, reports = pair.log_outcome(paths, indexes)
    if set(versions) - {"new", "EIO"} and not reports:
        record_violation(f"flushed writes were lost without a report: {versions}")


run_main(run_scenario)
