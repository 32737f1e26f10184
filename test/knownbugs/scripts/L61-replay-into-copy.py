#!/usr/bin/python3
"""A sole node crashes with flushed writes in its group log. It starts once on a copy of its image, and then on the original again.

Expected: it refuses the original, or serves the writes. --control omits the start on the copy.
"""
import os

from pair_harness import MIB, Pair, check_versions, copy_file, log_event, make_block, poll_until, read_image_versions, run_main, wait_until
from scenario_helpers import IS_CONTROL, log_status


def run_scenario():
    pair, indexes = Pair(), list(range(0, 40, 2))
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.kill_process()
    log_event(f"original image: {read_image_versions(paths[0], indexes)}")
    if not IS_CONTROL:
        os.rename(paths[0], f"{pair.directory}/original")
        copy_file(f"{pair.directory}/original", paths[0])
        pair.a.start_process()
        pair.a.wait_degraded()
        pair.a.stop_process()
        os.rename(f"{pair.directory}/original", paths[0])
    pair.a.start_process()
    if poll_until(lambda: pair.a.get_status().get("serving"), 5):
        pair.a.read_versions(indexes)
    log_status(pair.a)
    group_log = open(f"{pair.a.directory}/metadata/group-log", "rb").read()
    log_event(f"blocks whose data is still in the group log file: {sum(make_block('new', index) in group_log for index in indexes)}")
    pair.b.start_process()
    wait_until(lambda: pair.a.get_status().get("state") == "in-sync", 40, "in-sync")
    check_versions(pair.a, indexes, "new")
    log_status(pair.a)


run_main(run_scenario)
