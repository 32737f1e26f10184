#!/usr/bin/python3
"""A sole node's metadata is rolled back to before flushed writes, which its image keeps. It reboots, and is forcibly promoted while its peer is away.

Expected: the intact blocks are served. --control omits the rollback.
"""
from pair_harness import MIB, Pair, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, log_status, restore_in_place


def run_scenario():
    pair, indexes = Pair(), range(100, 108)
    pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", range(8192))
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.stop_process()
    pair.a.copy_store(f"{pair.directory}/backup")
    pair.a.start_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.stop_process()
    if not IS_CONTROL:
        restore_in_place(f"{pair.directory}/backup/metadata", f"{pair.a.directory}/metadata")
    clear_run_directory(pair.a)
    pair.a.start_process()
    pair.a.wait_serving() if IS_CONTROL else force_promotion(pair.a)
    versions = pair.a.read_versions(indexes)
    log_status(pair.a)
    if set(versions) != {"new"}:
        record_violation(f"expected the intact version new, got {versions}")


run_main(run_scenario)
