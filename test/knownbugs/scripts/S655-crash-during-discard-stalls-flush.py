#!/usr/bin/python3
"""The primary crashes during a discard of 1 GiB, of which one block is allocated. Each read of the survivor's image takes 500 ms.

Expected: the guest's next flush ends within 15 s, since holes need no read. --control crashes the primary after the discard and a flush.
"""
from fault_directory import ALLOCATE, READ, create_fault_pair
from pair_harness import MIB, make_block, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL

DISCARD_BYTES, FLUSH_TIMEOUT = 1024 * MIB, 15


def is_idle(handle):
    handle.poll(0)
    return not handle.aio_in_flight()


def run_scenario():
    pair = create_fault_pair({"disk_timeout": "60s"})
    a, b = pair.nodes
    pair.create_volume(2 * DISCARD_BYTES)
    a.write_blocks("old", [0])
    handle = a.open_export()
    if IS_CONTROL:
        handle.trim(DISCARD_BYTES, 0)
        handle.flush()
    else:
        b.disk.set_rule(0, ALLOCATE, "vm.img", delay_ms=-1, error=0)
        handle.aio_trim(DISCARD_BYTES, 0)
        wait_until(b.disk.get_hit_count, 30, "b deallocates its image")
    a.kill_process()
    b.disk.clear_rules()
    b.disk.set_rule(1, READ, "vm.img", 0, DISCARD_BYTES, error=0, delay_ms=500)
    b.wait_degraded()
    handle = b.open_export()
    handle.pwrite(make_block("new", 0), DISCARD_BYTES)
    handle.aio_flush()
    if not poll_until(lambda: is_idle(handle), FLUSH_TIMEOUT):
        record_violation(f"the flush has not ended after {FLUSH_TIMEOUT} s and {b.disk.get_hit_count(1)} reads of discarded blocks")


run_main(run_scenario)
