#!/usr/bin/python3
"""Each write to the secondary's image takes 2 s, which is below disk_timeout. A guest writes for 16 s.

Expected: the secondary is excluded, or `status` names its disk. --control leaves the disk fast.
"""
import time

from fault_directory import WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume(16 * MIB)
    handle, start_time = pair.a.open_export(), time.monotonic()
    if not IS_CONTROL:
        pair.b.disk.set_rule(0, WRITE, "vm.img", error=0, delay_ms=2000)
    for index in range(8):
        handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    duration, statuses = time.monotonic() - start_time, [node.get_status() for node in pair.nodes]
    if duration >= 16 and all(status["state"] == "in-sync" and not status["problems"] + status["warnings"] for status in statuses):
        record_violation(f"8 writes took {duration:.0f} s, and the pair is in sync without a problem or a warning")


run_main(run_scenario)
