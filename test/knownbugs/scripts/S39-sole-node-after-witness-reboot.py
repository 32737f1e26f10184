#!/usr/bin/python3
"""The pair is degraded. The host of the one-member witness reboots with its data intact, and the sole node's daemon restarts meanwhile.

Expected: the sole node serves again within 30 s. --control restarts the member without a reboot.
"""
from pair_harness import MIB, Pair, check_versions, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status


def run_scenario():
    pair, indexes = Pair(), range(100)
    pair.create_volume(16 * MIB)
    pair.b.kill_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.witness.stop_process()
    if not IS_CONTROL:
        clear_run_directory(pair.witness)
    pair.a.kill_process()
    pair.a.start_process()
    pair.witness.start_process()
    if poll_until(pair.find_primary, 30):
        return check_versions(pair.a, indexes, "new")
    log_status(pair.a)
    record_violation("the only node with the data does not serve 30 s after the witness has returned")


run_main(run_scenario)
