#!/usr/bin/python3
"""A guest reads 128 KiB with slow bad sectors on the primary. The secondary has a fault in ANOTHER block, so each block has an intact copy.

Arguments: PEER_FAULT BAD_COUNT DELAY_MS. PEER_FAULT is read-error (default), slow-read-error or damage. --control has no fault on the secondary.
"""
import sys
import time

import nbd

from fault_directory import READ, create_fault_pair, wait_healthy
from pair_harness import BLOCK_SIZE, MIB, classify_block, count_values, flip_bit, log_event, record_violation, run_main

IS_CONTROL = "--control" in sys.argv
if IS_CONTROL:
    sys.argv.remove("--control")
FIRST_INDEX, BLOCK_COUNT, MAX_LATENCY = 2048, 32, 30


def run_scenario(peer_fault="read-error", bad_count="3", delay_ms="7000"):
    pair = create_fault_pair()
    pair.create_volume(64 * MIB)
    wait_healthy(pair).write_blocks("v1", range(4096))
    pair.a.run_command("verify", "run")
    handle, first_term = pair.a.open_export(), pair.a.get_status()["term"]
    for rule_index in range(int(bad_count)):
        offset = (FIRST_INDEX + rule_index) * BLOCK_SIZE
        pair.a.disk.set_rule(rule_index, READ, "vm.img", offset, offset + 512, delay_ms=int(delay_ms), heals_on_write=True)
    offset = (FIRST_INDEX + 20) * BLOCK_SIZE
    if not IS_CONTROL and peer_fault == "damage":
        flip_bit(pair.b.get_image_path(), offset)
    elif not IS_CONTROL:
        pair.b.disk.set_rule(
            0, READ, "vm.img", offset, offset + 512, delay_ms=int(delay_ms) * (peer_fault == "slow-read-error"), heals_on_write=True
        )
    start_time = time.monotonic()
    try:
        data = bytes(handle.pread(BLOCK_COUNT * BLOCK_SIZE, FIRST_INDEX * BLOCK_SIZE))
        result = count_values(classify_block(data[i * BLOCK_SIZE :][:BLOCK_SIZE], FIRST_INDEX + i) for i in range(BLOCK_COUNT))
    except nbd.Error as error:
        result = error.errno
    latency = time.monotonic() - start_time
    log_event(
        f"read: {result} after {latency:.1f} s; new terms={pair.a.get_status()['term'] - first_term}; reports={pair.a.list_reports()}"
    )
    if result != {"v1": BLOCK_COUNT} or latency > MAX_LATENCY:
        record_violation(f"every block has an intact copy, but the read returned {result} after {latency:.1f} s")


run_main(run_scenario)
