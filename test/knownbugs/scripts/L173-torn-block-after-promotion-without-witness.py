#!/usr/bin/python3
"""A sole node has a torn write-back and no state files after a power loss. It is promoted by force while the witness is down.

Expected: the intact payload is served. --control leaves the witness running.
"""
import os
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, make_block, read_image_versions, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, run_shell


def run_scenario():
    pair, indexes = Pair(), range(0, 40, 2)
    node, paths = pair.a, pair.create_volume(16 * MIB)
    node.write_blocks("old", range(1000))
    pair.b.stop_process()
    node.wait_degraded()
    handle = node.open_export()
    for index in indexes:
        handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    node.kill_process()
    if read_image_versions(paths[0], indexes[-1:]) != {"old": 1}:
        raise RuntimeError("the write-back preceded the kill")
    with open(paths[0], "r+b") as image:
        os.pwrite(image.fileno(), make_block("new", indexes[-1])[:2048], indexes[-1] * BLOCK_SIZE)
    clear_run_directory(node)
    run_shell(f"rm {node.directory}/metadata/volumes/*.state*")
    if not IS_CONTROL:
        pair.witness.kill_process()
    node.start_process()
    wait_until(node.get_status, 30, "a answers")
    time.sleep(6 if IS_CONTROL else 2)
    force_promotion(node)
    check_versions(node, indexes, "new")


run_main(run_scenario)
