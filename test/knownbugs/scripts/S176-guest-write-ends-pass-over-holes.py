#!/usr/bin/python3
"""b's disk fills, which excludes b. As fstrim does, a guest discards many free extents and 200 MiB of data.

The guest keeps rewriting 1 MiB that it has written since the exclusion, so it needs no further space.
Expected: b applies the discards, and the pair returns to in-sync. --control leaves the guest idle.
"""
import threading

from fault_directory import create_file_system_pair, describe_status
from full_disk import fill_file_system, get_allocated_mib
from pair_harness import BLOCK_SIZE, MIB, log_event, make_block, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL

DISCARD_OFFSET, DISCARD_BYTES, FREE_EXTENT_COUNT, REJOIN_TIMEOUT = 2048 * MIB, 200 * MIB, 500, 35
REWRITTEN_INDEXES = range(8192, 8448)
# Several writers keep a request pending even if one of them is descheduled.
WRITER_COUNT = 4


def rewrite_blocks(handle, is_finished):
    while True:
        for index in REWRITTEN_INDEXES:
            if is_finished.wait(0.002):
                return
            handle.pwrite(make_block("rewritten", index), index * BLOCK_SIZE)


def run_scenario():
    pair = create_file_system_pair("ext4", [400 * MIB] * 2)
    a, b = pair.nodes
    pair.create_volume(4096 * MIB)
    a.write_blocks("old", range(DISCARD_OFFSET // BLOCK_SIZE, (DISCARD_OFFSET + DISCARD_BYTES) // BLOCK_SIZE))
    fill_file_system(b.data_directory)
    a.write_blocks("new", range(16 * MIB // BLOCK_SIZE))
    a.wait_degraded()
    a.write_blocks("new", REWRITTEN_INDEXES)
    handle, is_finished = a.open_export(), threading.Event()
    for index in range(FREE_EXTENT_COUNT):
        handle.trim(64 << 10, 512 * MIB + index * (128 << 10))
    for _ in range(0 if IS_CONTROL else WRITER_COUNT):
        threading.Thread(target=rewrite_blocks, args=(a.open_export(), is_finished), daemon=True).start()
    handle.trim(DISCARD_BYTES, DISCARD_OFFSET)
    handle.flush()
    log_event("the guest has discarded its data")
    is_in_sync = poll_until(pair.is_in_sync, REJOIN_TIMEOUT)
    is_finished.set()
    log_event(f"allocated_mib={get_allocated_mib(b)} on b, resync_count={a.read_log().count('resync started')}")
    if not is_in_sync:
        record_violation(f"b has not rejoined {REJOIN_TIMEOUT} s after the discard: {describe_status(a)}")


run_main(run_scenario)
