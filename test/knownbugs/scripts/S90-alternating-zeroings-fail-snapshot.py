#!/usr/bin/python3
"""During a snapshot, each read of the primary's image takes 50 ms. Two clients each zero 8 MiB of data at a time, and wait for each reply.

Expected: the snapshot fails only if a request waits for longer than its --max-delay of 5 s. --control has one client.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from fault_directory import READ, create_fault_pair
from pair_harness import MIB, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL

DATA_BYTES, ZERO_BYTES, MAX_DELAY = 128 * MIB, 8 * MIB, 5


def measure_max_latency(node, offsets):
    handle, max_latency = node.open_export(), 0
    for offset in offsets:
        start_time = time.monotonic()
        handle.zero(ZERO_BYTES, offset)
        max_latency = max(max_latency, time.monotonic() - start_time)
    handle.shutdown()
    return max_latency


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume(DATA_BYTES)
    handle, offsets = pair.a.open_export(), range(0, DATA_BYTES, ZERO_BYTES)
    for offset in offsets:
        handle.pwrite(b"x" * ZERO_BYTES, offset)
    handle.flush()
    pair.a.run_command("volume", "snapshot", "create", "vm", "backup", "--space", 2 * DATA_BYTES, "--max-delay", f"{MAX_DELAY}s")
    pair.a.disk.set_rule(0, READ, "vm.img", error=0, delay_ms=50)
    client_count = 1 if IS_CONTROL else 2
    with ThreadPoolExecutor(client_count) as executor:
        latency = max(executor.map(lambda index: measure_max_latency(pair.a, offsets[index::client_count]), range(client_count)))
    states = [snapshot["state"] for snapshot in pair.a.get_status()["snapshots"]]
    log_event(f"max_latency={latency:.1f} s, snapshot states={states}")
    if "failed" in states and latency < MAX_DELAY:
        record_violation(f"the snapshot has failed, although the slowest request took {latency:.1f} s")


run_main(run_scenario)
