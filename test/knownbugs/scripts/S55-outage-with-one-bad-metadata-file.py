#!/usr/bin/python3
"""Both nodes and the witness lose power directly after 200 flushed writes. Node a is intact. The argument selects the fault on b.

stale-log: the first log file lacks its last commits.    missing-log: that file is lost.
empty: the disk is empty.    catalog: both catalog files are lost.
Expected (promise 11): a node serves within 40 s. --control injects no fault.
"""
import os
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, make_block, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, log_status, run_shell


def run_scenario(fault="missing-log"):
    pair, indexes = Pair(), range(100)
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("new", indexes)
    time.sleep(3)
    log_path, handle = pair.b.get_metadata_path("log"), pair.a.open_export()
    stale_log = open(log_path, "rb").read()
    for index in range(100, 300):
        handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
        handle.flush()
    cut_power(pair)
    pair.witness.kill_process()
    run_shell(f"rm -rf {pair.witness.directory}/volatile")
    if IS_CONTROL:
        pass
    elif fault == "stale-log":
        with open(log_path, "r+b") as file:
            file.write(stale_log)
    elif fault == "missing-log":
        os.remove(log_path)
    elif fault == "empty":
        pair.b.erase_store()
    else:
        run_shell(f"rm {pair.b.directory}/metadata/catalog*")
    pair.witness.start_process()
    pair.start_nodes()
    if primary := poll_until(pair.find_primary, 40):
        return check_versions(primary, range(300), "new")
    for node in pair.nodes:
        log_status(node)
    record_violation("no node serves after 40 s, although a is intact and both are connected to the witness")


run_main(run_scenario)
