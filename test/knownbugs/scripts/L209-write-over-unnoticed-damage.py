#!/usr/bin/python3
"""Blocks of a sole node are damaged, and nothing has read them since. A guest overwrites them, and the node loses power before the write-back.

Expected: reads return the acknowledged writes. --control damages nothing.
"""
import time

from pair_harness import BLOCK_SIZE, Pair, check_versions, flip_bit, make_block, read_image_versions, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory

INDEXES = range(500, 508)
ATTEMPT_COUNT = 5


def kill_before_write_back(node, path):
    """Returns whether the image lacks the acknowledged version."""
    node.write_blocks("old", INDEXES)
    time.sleep(1)
    for index in () if IS_CONTROL else INDEXES:
        flip_bit(path, index * BLOCK_SIZE + 1000)
    node.open_export().pwrite(b"".join(make_block("new", index) for index in INDEXES), INDEXES.start * BLOCK_SIZE)
    node.kill_process()
    return "new" not in read_image_versions(path, INDEXES)


def run_scenario():
    pair = Pair()
    paths = pair.create_volume("64M")
    pair.b.stop_process()
    pair.a.wait_degraded()
    for _ in range(ATTEMPT_COUNT):
        is_pending = kill_before_write_back(pair.a, paths[0])
        clear_run_directory(pair.a)
        pair.a.start_process()
        pair.a.wait_serving()
        if is_pending:
            return check_versions(pair.a, INDEXES, "new")
    raise RuntimeError(f"the write-back preceded the kill in {ATTEMPT_COUNT} attempts")


run_main(run_scenario)
