#!/usr/bin/python3
"""The newest write of the primary lies on a sector that fails after 7 s. The primary restarts cleanly.

Expected: a pause of about 1 s, and no failover.
"""
import errno
import time

from fault_directory import READ, create_fault_pair, wait_healthy
from pair_harness import BLOCK_SIZE, MIB, log_event, record_violation, run_main, wait_until
from scenario_helpers import log_status


def run_scenario():
    pair = create_fault_pair()
    a = pair.a
    pair.create_volume(64 * MIB)
    wait_healthy(pair).write_blocks("v1", [100, 200, 300])
    wait_healthy(pair)
    a.disk.set_rule(0, READ, "vm.img", 300 * BLOCK_SIZE, 300 * BLOCK_SIZE + 512, error=errno.EIO, delay_ms=7000, heals_on_write=True)
    start_time = time.monotonic()
    a.stop_process()
    log_event(f"stop took {time.monotonic() - start_time:.1f} s")
    a.start_process()
    primary = wait_until(pair.find_primary, 60, "a node serves")
    primary.write_blocks("v2", [0])
    pause = time.monotonic() - start_time
    log_status(a)
    if primary is not a or pause > 5:
        record_violation(f"expected a pause of about 1 s on a, got {pause:.1f} s, and primary={primary.name}")


run_main(run_scenario)
