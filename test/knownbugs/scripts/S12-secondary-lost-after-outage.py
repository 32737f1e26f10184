#!/usr/bin/python3
"""Both nodes lose power during a write. They return, and the secondary is killed while its slow disk delays the decision on that write.

Expected: the primary serves alone. --control kills the secondary after the decision.
"""
import time

import nbd

from fault_directory import READ, WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, make_block, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory

INDEX = 3000
START, END = INDEX * BLOCK_SIZE, (INDEX + 1) * BLOCK_SIZE


def run_scenario():
    pair = create_fault_pair()
    a, b = pair.nodes
    pair.create_volume(16 * MIB)
    a.write_blocks("old", range(256))
    b.disk.set_rule(0, WRITE, "vm.img", START, END, error=0, delay_ms=-1)
    handle = a.open_export()
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("new", INDEX))), START)
    wait_until(b.disk.get_hit_count, 10, "b writes its image")
    for node in pair.nodes:
        node.process.kill()
    time.sleep(0.1)
    b.disk.clear_rules()
    for node in pair.nodes:
        node.process.wait(30)
    clear_run_directory(a, b)

    b.disk.set_rule(0, READ, "vm.img", START, END, error=0, delay_ms=0 if IS_CONTROL else 3000)
    pair.start_nodes()
    pair.wait_in_sync() if IS_CONTROL else a.wait_serving()
    b.kill_process()
    if not poll_until(lambda: (status := a.get_status())["state"] == "degraded" and status["serving"], 20):
        record_violation(f"a has not served for 20 s: {a.get_status()['problems']}")


run_main(run_scenario)
