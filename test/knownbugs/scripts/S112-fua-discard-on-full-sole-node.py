#!/usr/bin/python3
"""A sole node's file system is full, and a write is only in its group log. A guest discards part of those blocks with FUA.

Expected: the discard succeeds. --control omits FUA.
"""
import subprocess

import nbd

from fault_directory import create_file_system_pair
from pair_harness import BLOCK_SIZE, MIB, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = create_file_system_pair("ext4", [128 * MIB] * 2)
    pair.create_volume(16 * MIB)
    pair.b.stop_process()
    pair.a.wait_degraded()
    for _ in range(2):
        subprocess.run(["dd", "if=/dev/zero", f"of={pair.a.data_directory}/filler", "bs=4096", "oflag=append", "conv=notrunc,fsync"])
    handle = pair.a.open_export()
    handle.pwrite(b"x" * 8 * BLOCK_SIZE, 0)
    try:
        handle.trim(7 * BLOCK_SIZE, BLOCK_SIZE, 0 if IS_CONTROL else nbd.CMD_FLAG_FUA)  # Block 0 still awaits its write-back.
    except nbd.Error as error:
        record_violation(f"the discard fails with {error.errno}")


run_main(run_scenario)
