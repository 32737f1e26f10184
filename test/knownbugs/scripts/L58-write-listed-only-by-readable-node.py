#!/usr/bin/python3
"""Both nodes lose power after an acknowledged, unflushed write. Only a's image keeps it, and only b's log. Node a cannot read
that block during the resync, and is then lost.

Expected: b, whose log lists the write, does not serve the earlier version. --control leaves a's log intact.
"""
import glob
import time

from deferral_helpers import INDEX, create_written_pair, fail_reads, wait_linked, write_unsynced
from pair_harness import copy_file, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, log_status, write_file_blocks


def run_scenario():
    pair, paths = create_written_pair()
    metadata_directory = f"{pair.a.disk.backing_path}/metadata"
    log_paths = glob.glob(f"{metadata_directory}/volumes/*.log*") + glob.glob(f"{metadata_directory}/group-log*")
    for number, path in enumerate(log_paths):
        copy_file(path, f"{pair.directory}/stale{number}")
    handle = write_unsynced(pair, pair.nodes)
    cut_power(pair)
    del handle
    time.sleep(1.5)  # The delayed syncs end.
    write_file_blocks(paths[1], "old", [INDEX])
    for number, path in enumerate([] if IS_CONTROL else log_paths):
        copy_file(f"{pair.directory}/stale{number}", path)
    for node in pair.nodes:
        node.disk.clear_rules()
    fail_reads(pair.a)
    pair.start_nodes()
    wait_linked(pair)
    pair.wait_in_sync()
    pair.a.kill_process()
    pair.b.wait_degraded()
    versions = pair.b.read_versions([INDEX])
    log_status(pair.b)
    if set(versions) - {"new", "EIO"}:
        record_violation(f"expected version new or EIO on the survivor, got {versions}")


run_main(run_scenario)
