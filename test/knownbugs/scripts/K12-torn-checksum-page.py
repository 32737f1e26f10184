#!/usr/bin/python3
"""A sole node has flushed writes. One checksum file has a damaged page, and the same page of its twin is torn. The image is intact.
The script damages the twin's page in place of an interrupted write. The peer then returns.

Expected: the intact blocks are served. --control damages only the first file.
"""
import time

from pair_harness import MIB, Pair, flip_bit, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair, indexes = Pair(), range(100, 108)
    paths = pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", range(8192))
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", range(8192))
    pair.a.write_blocks("new", range(1024, 8192))  # More than 4,096 runs make the node store the pages.
    time.sleep(4)
    pair.a.stop_process()
    for kind in ("checksums",) if IS_CONTROL else ("checksums", "checksums.mirror"):
        flip_bit(pair.a.get_metadata_path(kind), 2000)
    pair.a.start_process()
    pair.a.wait_serving()
    pair.a.read_versions(indexes)
    pair.b.start_process()
    versions = pair.wait_in_sync().read_versions(indexes)
    pair.log_outcome(paths, indexes)
    if set(versions) != {"new"}:
        record_violation(f"expected the intact version new, got {versions}")


run_main(run_scenario)
