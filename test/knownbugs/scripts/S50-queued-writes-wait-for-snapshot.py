#!/usr/bin/python3
"""During a snapshot, each read of the primary's image takes 100 ms. A guest queues 128 writes of 256 KiB, and then one of 4 KiB.

Expected: the snapshot fails rather than delay that write for longer than its --max-delay of 2 s. --control takes no snapshot.
"""
import time

import nbd

from fault_directory import READ, create_fault_pair
from pair_harness import MIB, log_event, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL

DATA_BYTES, WRITE_BYTES, MAX_DELAY = 32 * MIB, MIB // 4, 2


def measure_latency(node):
    handle, buffer = node.open_export(), nbd.Buffer.from_bytearray(bytearray(b"x" * WRITE_BYTES))
    for offset in range(0, DATA_BYTES, WRITE_BYTES):
        handle.aio_pwrite(buffer, offset)
    start_time = time.monotonic()
    handle.pwrite(make_block("new", 0), DATA_BYTES)
    latency = time.monotonic() - start_time
    while handle.aio_in_flight():
        handle.poll(-1)
    handle.shutdown()
    return latency


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume(DATA_BYTES + MIB)
    base_latency = measure_latency(pair.a)
    if not IS_CONTROL:
        pair.a.run_command("volume", "snapshot", "create", "vm", "backup", "--space", 2 * DATA_BYTES, "--max-delay", f"{MAX_DELAY}s")
    pair.a.disk.set_rule(0, READ, "vm.img", error=0, delay_ms=100)
    latency = measure_latency(pair.a)
    states = [snapshot["state"] for snapshot in pair.a.get_status()["snapshots"] or []]
    log_event(f"latency={latency:.1f} s, base_latency={base_latency:.1f} s, snapshot states={states}")
    if latency > base_latency + 2 * MAX_DELAY and "failed" not in states:
        record_violation(f"a write waited for {latency:.1f} s, and the snapshot states are {states}")


run_main(run_scenario)
