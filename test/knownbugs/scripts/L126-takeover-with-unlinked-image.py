#!/usr/bin/python3
"""The secondary's image is replaced by a copy, with a rename. The primary dies, a guest writes, and the survivor stops.

Expected: the survivor has those flushed writes, or has refused them. --control leaves the image in place.
"""
import nbd
from lost_blocks import count_lost_blocks
from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, log_status, run_shell


def run_scenario():
    pair, indexes = Pair(), range(100)
    image_paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", indexes)
    if not IS_CONTROL:
        run_shell(f"cp {image_paths[1]} {pair.directory}/copy && mv {pair.directory}/copy {image_paths[1]}")
    pair.a.kill_process()
    if not poll_until(pair.find_primary, 30):
        return log_status(pair.b)
    try:
        pair.b.write_blocks("new", indexes)
    except nbd.Error:
        return log_status(pair.b)
    pair.b.stop_process()
    if lost_count := count_lost_blocks(pair, image_paths, "new", indexes):
        record_violation(f"{lost_count} of {len(indexes)} flushed blocks are in no image and no quarantine")


run_main(run_scenario)
