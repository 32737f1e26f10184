#!/usr/bin/python3
# a writes alone. While it is stopped, 100 of those blocks return to the version that b has, and page 0 of a's two checksum files is damaged.
# a still knows that the blocks are dirty. Their reads must fail, or they must be reported, and not as repaired. With --control, the checksums are intact.
import time

from pair_harness import MIB, Pair, flip_bit, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, write_file_blocks


def run_scenario():
    pair, indexes = Pair(), range(100, 200)
    paths = pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", range(8192))
    time.sleep(2)
    pair.b.stop_process()
    pair.a.wait_degraded()
    for blocks in (range(8192), range(1024, 8192), range(1024, 8192)):  # More than 4,096 runs make the node store the pages.
        pair.a.write_blocks("flushed", blocks)
    time.sleep(4)
    pair.a.stop_process()
    write_file_blocks(paths[0], "old", indexes)
    for kind in () if IS_CONTROL else ("checksums", "checksums.mirror"):
        flip_bit(pair.a.get_metadata_path(kind), 2000)
    pair.start_nodes()
    wait_until(lambda: pair.a.get_status().get("state") == "in-sync", 40, "in-sync")
    pair.log_outcome(paths, indexes)
    versions, reports = pair.a.read_versions(indexes), pair.a.list_reports()
    unreported = [
        index
        for index in indexes
        if not any(first <= index < first + count and not is_repaired for _, first, count, *_, is_repaired in reports)
    ]
    if set(versions) - {"flushed", "EIO"} and unreported:
        record_violation(
            f"flushed blocks read as {versions}, and {len(unreported)} of them are in no report, or in a repaired one: {reports}"
        )


run_main(run_scenario)
