#!/usr/bin/python3
"""A sector under a read of 16 blocks fails after 4 s. The peer supplies the data, the guest rewrites the block, and the peer is down for 12 s.

Expected: a `read-error` report.
"""
import time

from fault_directory import READ, create_fault_pair, wait_healthy
from pair_harness import BLOCK_SIZE, MIB, log_event, make_block, poll_until, record_violation, run_main


def run_scenario():
    pair, offset = create_fault_pair(), 2048 * BLOCK_SIZE
    pair.create_volume(64 * MIB)
    wait_healthy(pair).write_blocks("v1", range(4096))
    pair.a.disk.set_rule(0, READ, "vm.img", offset, offset + 512, delay_ms=4000, heals_on_write=True)
    handle = pair.a.open_export()
    handle.pread(16 * BLOCK_SIZE, offset - 8 * BLOCK_SIZE)
    handle.pwrite(make_block("v2", 2048), offset)
    pair.b.kill_process()
    time.sleep(12)
    pair.b.start_process()
    if not poll_until(pair.a.list_reports, 15):
        record_violation("the peer has supplied an unreadable block, and no report names it")
    log_event(f"reports={pair.a.list_reports()}")


run_main(run_scenario)
