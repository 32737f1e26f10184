#!/usr/bin/python3
"""Both data directories are on btrfs, have a snapshot, and are then full. A guest writes to a volume whose images are on another file system.

Expected: the write succeeds, since the log is allocated. --control takes no snapshot.
"""
import subprocess

import nbd
from fault_directory import create_file_system_pair
from full_disk import fill_file_system, move_volume_directories
from pair_harness import MIB, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = create_file_system_pair("btrfs", [320 * MIB] * 2, {"io_hold_timeout": "3s"})
    move_volume_directories(pair)
    pair.create_volume(16 * MIB)
    handle = pair.a.open_export()
    for node in pair.nodes:
        if not IS_CONTROL:
            subprocess.run(["btrfs", "subvolume", "snapshot", node.data_directory, f"{node.data_directory}/snapshot"], check=True)
        subprocess.run(["btrfs", "filesystem", "sync", node.data_directory], check=True)
        fill_file_system(node.data_directory)
    try:
        handle.pwrite(make_block("new", 0), 0)
    except nbd.Error as error:
        record_violation(f"the write has failed with {error.errno}")


run_main(run_scenario)
