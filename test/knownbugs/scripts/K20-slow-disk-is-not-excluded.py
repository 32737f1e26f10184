#!/usr/bin/python3
"""Each write to the secondary's image takes 2 s, which is below disk_timeout. A guest writes 12 blocks.

Expected: the secondary is excluded, so that the guest does not wait for it each time. --control leaves the disk fast.
"""
import time

from fault_directory import WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume(16 * MIB)
    handle, start_time = pair.a.open_export(), time.monotonic()
    pair.b.disk.set_rule(0, WRITE, "vm.img", error=0, delay_ms=0 if IS_CONTROL else 2000)
    for index in range(12):
        handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    if (duration := time.monotonic() - start_time) >= 24 and pair.a.get_status()["state"] == "in-sync":
        record_violation(f"12 writes took {duration:.0f} s, and the secondary is not excluded")


run_main(run_scenario)
