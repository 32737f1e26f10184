#!/usr/bin/python3
"""A sole node's ext4 file system is full. Guests write to holes until the group log is full too, and one then discards 32 of
those blocks and one block of data.

Expected: the discard succeeds. --control includes all data, which frees more than the logged writes need.
"""
import os

import nbd

from fault_directory import create_file_system_pair
from pair_harness import BLOCK_SIZE, MIB, record_violation, run_main
from scenario_helpers import IS_CONTROL

DATA_INDEXES, OTHER_VOLUMES = range(4096), [f"other{number}" for number in range(8)]


def fill_file_system(directory):
    with open(f"{directory}/filler", "wb", buffering=0) as file:
        for size in (MIB, BLOCK_SIZE) * 2:
            try:
                while True:
                    file.write(b"x" * size)
            except OSError:
                os.fsync(file.fileno())


def queue_writes(handle):
    """Queue 500 writes of 32 KiB to holes. A volume accepts payloads only until its first write-back has failed."""
    buffer = nbd.Buffer.from_bytearray(bytearray(b"x" * 8 * BLOCK_SIZE))
    for number in range(500):
        handle.aio_pwrite(buffer, (DATA_INDEXES.stop + number % 8 * 8) * BLOCK_SIZE)
    while handle.aio_in_flight():
        handle.poll(1000)


def run_scenario():
    pair = create_file_system_pair("ext4", [256 * MIB] * 2)
    for name in ("vm", *OTHER_VOLUMES):
        pair.create_volume(2 * len(DATA_INDEXES) * BLOCK_SIZE, name)
    pair.a.write_blocks("old", DATA_INDEXES)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", DATA_INDEXES[:8])
    fill_file_system(pair.a.data_directory)
    handle, block_count = pair.a.open_export(), len(DATA_INDEXES) if IS_CONTROL else 1
    queue_writes(handle)
    for name in OTHER_VOLUMES:
        queue_writes(pair.a.open_export(name))
    try:
        handle.trim((block_count + 32) * BLOCK_SIZE, (DATA_INDEXES.stop - block_count) * BLOCK_SIZE)
    except nbd.Error as error:
        record_violation(f"the discard that frees {block_count * BLOCK_SIZE} bytes fails with {error.errno}")


run_main(run_scenario)
