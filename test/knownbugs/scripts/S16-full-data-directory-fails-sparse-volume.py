#!/usr/bin/python3
"""Both data directories are full. A guest writes new regions of a sparse volume, whose images are on another file system.

Expected: the writes succeed, since the images have space. --control leaves the data directories' space free.
"""
import nbd
from fault_directory import create_file_system_pair
from full_disk import fill_file_system, move_volume_directories
from pair_harness import MIB, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL

# Each write needs another page of checksums.
WRITE_COUNT, STRIDE_BYTES = 25000, 4 * MIB


def run_scenario():
    pair = create_file_system_pair("tmpfs", [400 * MIB] * 2, {"checksum_cache_size": "1MiB"})
    move_volume_directories(pair)
    pair.create_volume(WRITE_COUNT * STRIDE_BYTES)
    if not IS_CONTROL:
        for node in pair.nodes:
            fill_file_system(node.data_directory)
    handle = pair.a.open_export()
    for index in range(WRITE_COUNT):
        try:
            handle.pwrite(make_block("new", index), index * STRIDE_BYTES)
        except nbd.Error as error:
            return record_violation(f"write {index} has failed with {error.errno}")


run_main(run_scenario)
