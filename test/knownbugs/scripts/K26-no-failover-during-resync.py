#!/usr/bin/python3
"""The secondary returns, and has missed 4 MiB. Its writes are slow, and the primary dies during the resync.

Expected: the secondary takes over. --control lets the resync finish first.
"""
from fault_directory import WRITE, create_fault_pair
from pair_harness import MIB, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, log_status


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume(16 * MIB)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", range(1024))
    pair.b.disk.set_rule(0, WRITE, "vm.img", error=0, delay_ms=0 if IS_CONTROL else 3000)
    pair.b.start_process()
    wait_until(pair.b.disk.get_hit_count, 40, "the resync writes b's image")
    if IS_CONTROL:
        pair.wait_in_sync()
    pair.a.kill_process()
    pair.b.disk.clear_rules()
    if not poll_until(pair.find_primary, 20):
        record_violation(f"the secondary has not taken over after 20 s, with replica={pair.b.get_status()['replica']}")
    log_status(pair.b)


run_main(run_scenario)
