#!/usr/bin/python3
"""A sole node creates a volume, and loses power during a write-back, which tears a block whose flushed write is in the group log.

Its peer, which lacks the volume, is forcibly promoted. The volume returns at the rejoin. Expected: the flushed write. --control leaves the block untorn.
"""
import os
import time

from pair_harness import BLOCK_SIZE, Pair, check_versions, log_event, make_block, read_image_versions, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, list_surviving_indexes, log_status


def run_scenario():
    pair, index = Pair(), 100
    pair.b.stop_process()
    pair.a.wait_degraded()
    paths = pair.create_volume("64M")
    pair.a.write_blocks("earlier", [index])
    time.sleep(1)
    pair.a.write_blocks("later", [index])
    pair.a.kill_process()
    clear_run_directory(pair.a)
    if read_image_versions(paths[0], [index]) != {"earlier": 1}:
        raise RuntimeError("the write-back preceded the kill")
    if not IS_CONTROL:
        with open(paths[0], "r+b") as file:
            os.pwrite(file.fileno(), make_block("later", index)[:2048], index * BLOCK_SIZE)
            os.fsync(file.fileno())
    pair.b.start_process()
    time.sleep(12)
    force_promotion(pair.b)
    pair.a.start_process()
    wait_until(lambda: pair.a.get_status().get("replica") == "diverged", 20, "a is diverged")
    pair.a.run_command("rejoin", "--discard-local-writes", "--yes")
    wait_until(lambda: pair.b.get_status()["state"] == "in-sync", 30, "the pair is in sync")
    check_versions(pair.b, [index], "later")
    log_event(f"reports: {pair.b.list_reports()}; in a quarantine: {list_surviving_indexes(pair, [], 'later', [index])}")
    log_status(pair.b)


run_main(run_scenario)
