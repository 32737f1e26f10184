#!/usr/bin/python3
"""Node a acknowledges writes alone, and cannot read one of those blocks during b's resync. It dies once the state is in-sync.

Expected (promise 1): b serves every acknowledged write. --control injects no read error.
"""
from fault_directory import READ, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, log_status


def run_scenario():
    pair, indexes = create_fault_pair(), range(100)
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", indexes)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    if not IS_CONTROL:
        pair.a.disk.set_rule(0, READ, "vm.img", 50 * BLOCK_SIZE, 51 * BLOCK_SIZE)
    pair.b.start_process()
    if not poll_until(pair.is_in_sync, 60):
        return log_status(pair.a)
    pair.a.kill_process()
    pair.b.wait_serving()
    if differing_count := pair.b.count_differing_blocks("new", indexes):
        record_violation(f"b cannot serve {differing_count} of {len(indexes)} acknowledged blocks")


run_main(run_scenario)
