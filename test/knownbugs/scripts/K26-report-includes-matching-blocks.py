#!/usr/bin/python3
"""Every second block of the secondary's image is damaged, 66,000 in all, and verify runs.

Expected: the reports name only the blocks that differ. --control damages 1,000 blocks.
"""
from pair_harness import BLOCK_SIZE, Pair, record_violation, run_main
from scenario_helpers import IS_CONTROL, write_file_blocks


def run_scenario():
    pair, indexes = Pair(), range(0, 2 * (1000 if IS_CONTROL else 66000), 2)
    paths = pair.create_volume(indexes.stop * BLOCK_SIZE)
    write_file_blocks(paths[1], "damaged", indexes)
    pair.a.run_command("verify", "run", check=False, timeout=240)
    reported_indexes = {index for _, first, count, *_ in pair.a.list_reports() for index in range(first, first + count)}
    if not reported_indexes.issuperset(indexes):
        raise RuntimeError("verify has not reported every damaged block")
    if matching_count := len(reported_indexes) - len(indexes):
        record_violation(f"the reports include {matching_count} matching blocks")


run_main(run_scenario)
