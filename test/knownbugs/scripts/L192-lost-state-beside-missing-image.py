#!/usr/bin/python3
"""A sole node crashes with acknowledged writes in its group log, loses the state files of the volume, and starts once without its image.

Expected: the log keeps the payloads, and they reach the image when it returns.
"""
import os
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, log_event, make_block, read_image_versions, run_main
from scenario_helpers import force_promotion, list_surviving_indexes, log_status, run_shell


def run_scenario():
    pair, indexes = Pair(), list(range(0, 40, 2))
    a, path = pair.a, pair.create_volume(16 * MIB)[0]
    a.write_blocks("old", range(1000))
    pair.b.stop_process()
    a.wait_degraded()
    handle = a.open_export()
    for index in indexes:  # No flush follows.
        handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    a.kill_process()
    if read_image_versions(path, indexes[-1:]) != {"old": 1}:
        raise RuntimeError("the write-back preceded the kill")
    run_shell(f"rm {a.directory}/metadata/volumes/*.state*")
    os.rename(path, path + ".away")
    a.start_process()
    time.sleep(6)
    log_status(a)
    a.stop_process()
    log_event(f"temporary image: {os.path.exists(path) and read_image_versions(path, indexes)}")
    os.rename(path + ".away", path)
    a.start_process()
    time.sleep(5)
    log_status(a)
    if not a.get_status().get("serving"):
        force_promotion(a)
    check_versions(a, indexes, "new")
    log_event(f"reports={a.list_reports()} quarantined={list_surviving_indexes(pair, [], 'new', indexes)}")


run_main(run_scenario)
