#!/usr/bin/python3
"""A flush is acknowledged, and both nodes lose power at once. Both images are restored to before the write.
The power loss must precede the log's next background commit, so the script makes up to 10 attempts.

Expected (promises 2 and 7): the read returns the flushed write, or fails, or the block is reported. --control restores no image.
"""
from pair_harness import BLOCK_SIZE, MIB, Pair, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, write_file_blocks


def run_scenario():
    pair = Pair()
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    for index in range(100, 200, 10):
        handle = pair.wait_in_sync().open_export()
        handle.pwrite(make_block("old", 0), 0)
        handle.flush()
        handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
        handle.flush()
        cut_power(pair)
        for path in () if IS_CONTROL else paths:
            write_file_blocks(path, "old", [index])
        pair.start_nodes()
        primary = pair.wait_in_sync()
        versions = primary.read_versions([index])
        _, reports = pair.log_outcome(paths, [index])
        if "old" in versions and not any(first <= index < first + count for _, first, count, *_ in reports):
            return record_violation(f"block {index} has the version before its flushed write, and no report")


run_main(run_scenario)
