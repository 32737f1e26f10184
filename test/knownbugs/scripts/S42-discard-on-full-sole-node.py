#!/usr/bin/python3
"""On a sole node with a full ext4 file system, a discard fails with ENOSPC, and a peer with free space cannot be readmitted.

Usage: discard-on-full-sole-node.py [--control]
With --control the guest does not write one block to a hole after the file system has filled.
"""
import os
import time

import nbd

from fault_directory import create_file_system_pair, describe_status, wait_healthy
from pair_harness import BLOCK_SIZE, MIB, log_event, poll_until, record_violation, run_main

VOLUME_SIZE, DATA_BLOCK_COUNT, REJOIN_TIMEOUT = 64 * MIB, 4096, 40


def fill_file_system(directory):
    with open(f"{directory}/filler", "wb", buffering=0) as file:
        for size in (MIB, BLOCK_SIZE) * 2:
            try:
                while True:
                    file.write(b"x" * size)
            except OSError:
                os.fsync(file.fileno())


def run_scenario(*arguments):
    pair = create_file_system_pair("ext4", [128 * MIB] * 2)
    pair.create_volume(VOLUME_SIZE)
    wait_healthy(pair).write_blocks("v1", range(DATA_BLOCK_COUNT))
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("v2", range(8))
    time.sleep(1)
    fill_file_system(pair.a.data_directory)
    if "--control" not in arguments:
        pair.a.write_blocks("v2", [10000])
    time.sleep(2)
    pair.b.start_process()
    if not poll_until(lambda: pair.b.get_status().get("state") == "in-sync" or pair.b.get_status().get("serving"), REJOIN_TIMEOUT):
        record_violation(f"node b has free space, but is not readmitted after {REJOIN_TIMEOUT} s: {describe_status(pair.b)}")
    pair.b.stop_process()
    pair.a.wait_degraded()
    handle = pair.a.open_export()
    for attempt in range(3):
        try:
            handle.trim(VOLUME_SIZE, 0)
            log_event("the discard of the whole volume has succeeded")
            return
        except nbd.Error as error:
            log_event(f"attempt {attempt}: the discard of the whole volume fails with {error.errno}")
            time.sleep(2)
    record_violation(f"the discard, which would free {DATA_BLOCK_COUNT * BLOCK_SIZE} bytes, fails")


run_main(run_scenario)
