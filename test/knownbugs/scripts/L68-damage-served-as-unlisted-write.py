#!/usr/bin/python3
"""Block 100 was flushed before a clean restart. Another block of its 512 MiB region is written, and both nodes lose power after 20 idle seconds.

both: the copies of block 100 have different flipped bits.    old: a's is damaged, and b's is old.    zeros: a's is zeroed, and b's is damaged.
Expected (promise 5): the read fails. --control writes another region instead.
"""
import os
import signal
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, flip_bit, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, cut_power, log_status, write_file_blocks


def run_scenario(fault="both"):
    pair = Pair()
    paths = pair.create_volume(1024 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.a.write_blocks("flushed", range(1000))
    pair.signal_nodes(signal.SIGTERM)
    pair.start_nodes()
    pair.wait_in_sync().write_blocks("recent", [200000 if IS_CONTROL else 100000])
    time.sleep(20)
    cut_power(pair)
    if fault == "zeros":
        with open(paths[0], "r+b") as file:
            os.pwrite(file.fileno(), bytes(BLOCK_SIZE), 100 * BLOCK_SIZE)
    else:
        flip_bit(paths[0], 100 * BLOCK_SIZE + 2000)
    write_file_blocks(paths[1], "old", [100]) if fault == "old" else flip_bit(paths[1], 100 * BLOCK_SIZE + 3000)
    pair.start_nodes()
    primary = pair.wait_in_sync() if not IS_CONTROL else wait_until(pair.find_primary, 20, "a node serves")
    versions = primary.read_versions([100])
    log_status(primary)
    if set(versions) - {"flushed", "EIO"}:
        record_violation(f"expected version flushed or EIO, got {versions}")


run_main(run_scenario)
