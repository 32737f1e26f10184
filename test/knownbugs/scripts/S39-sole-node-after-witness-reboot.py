#!/usr/bin/python3
"""The pair is degraded. The host of the only witness member reboots with its data intact, and the sole node's daemon restarts meanwhile.

Expected: the sole node serves again within 30 s. --control restarts the member without a reboot.
"""
from pair_harness import Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory


def run_scenario():
    pair = Pair()
    pair.b.kill_process()
    pair.a.wait_degraded()
    pair.witness.stop_process()
    if not IS_CONTROL:
        clear_run_directory(pair.witness)
    pair.a.kill_process()
    pair.a.start_process()
    pair.witness.start_process()
    if not poll_until(pair.find_primary, 30):
        record_violation(f"the sole node does not serve: {pair.a.get_status()['problems']}")


run_main(run_scenario)
