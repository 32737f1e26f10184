#!/usr/bin/python3
"""Both nodes of 0.3.0 lose power during a write that has reached their images and not their logs. They boot with the current release.
The primary is lost while the marked regions are still compared.

Expected: the survivor serves the old or the new version. --control uses the current release from the start.
"""
import time

import nbd

from fault_directory import READ, SYNC, WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, make_block, record_violation, run_main
from releases import select_release
from scenario_helpers import IS_CONTROL, cut_power

FIRST_INDEX = (90 << 30) // BLOCK_SIZE + 65536
SLOW_INDEXES = range(FIRST_INDEX, FIRST_INDEX + 16384)


def run_scenario():
    select_release(None if IS_CONTROL else "0.3.0")
    pair, index = create_fault_pair(), SLOW_INDEXES[-1]
    pair.create_volume("100G")
    pair.a.write_blocks("old", SLOW_INDEXES)
    pair.a.write_blocks("old", range(4096))  # Each start reads the newest writes, which must not be slow.
    time.sleep(7)
    handle = pair.a.open_export()
    for node in pair.nodes:
        node.disk.set_rule(0, WRITE, "metadata/", delay_ms=1500)
        node.disk.set_rule(1, SYNC, "vm.img", delay_ms=1500)
    buffer = nbd.Buffer.from_bytearray(bytearray(make_block("new", index)))
    handle.aio_pwrite(buffer, index * BLOCK_SIZE)
    time.sleep(0.4)
    cut_power(pair)
    time.sleep(2)
    for node in pair.nodes:
        node.disk.clear_rules()
        node.disk.set_rule(0, READ, "vm.img", SLOW_INDEXES.start * BLOCK_SIZE, (index - 256) * BLOCK_SIZE, error=0, delay_ms=1500)
    select_release()
    pair.start_nodes()
    primary = pair.wait_in_sync()
    primary.kill_process()
    survivor = pair.b if primary is pair.a else pair.a
    survivor.disk.clear_rules()
    survivor.wait_serving()
    if set(versions := survivor.read_versions([index])) - {"old", "new"}:
        record_violation(f"expected version old or new, got {versions}")


run_main(run_scenario)
