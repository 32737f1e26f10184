#!/usr/bin/python3
"""In the upgrade from 0.2.1, the sole node acknowledges a write, and gets the runbook's SIGKILL. Another block of that region is a
bad sector, whose content the excluded peer has.

Expected: the block is repaired from the peer. --control stops the old daemon cleanly.
"""
import signal
import time

from fault_directory import READ, FaultDirectory, move_data_directory
from pair_harness import BLOCK_SIZE, MIB, Pair, poll_until, record_violation, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL, log_status


def run_scenario():
    select_release("0.2.1")
    pair, index = Pair(is_started=False), 500
    pair.a.disk = FaultDirectory(pair.directory, "a")
    move_data_directory(pair.a, pair.a.disk.path)
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.signal_nodes(signal.SIGTERM)  # Both nodes store every checksum.
    pair.start_nodes()
    pair.wait_in_sync()
    select_release()
    for daemon in (pair.witness, pair.b):
        daemon.stop_process()
        daemon.start_process()
        time.sleep(3)
    select_release("0.2.1")
    pair.a.wait_degraded()
    select_release()
    pair.a.write_blocks("new", [index + 100])
    pair.a.stop_process() if IS_CONTROL else pair.a.kill_process()
    pair.a.disk.set_rule(0, READ, "vm.img", index * BLOCK_SIZE, (index + 1) * BLOCK_SIZE, heals_on_write=True)
    pair.a.start_process()
    wait_until(lambda: pair.a.get_status().get("state") == "in-sync", 40, "a is in sync")
    primary = wait_until(pair.find_primary, 20, "a node serves")
    if not poll_until(lambda: "old" in primary.read_versions([index]), 10):
        record_violation(f"expected the peer's intact version old, got {primary.read_versions([index])}")
    log_status(primary)


run_main(run_scenario)
