#!/usr/bin/python3
"""Both disks have 400 MiB. While b is stopped, its disk fills, a guest discards 200 MiB, and the operator creates a volume.

Expected: b applies the discard, and the pair returns to in-sync, since the data fits. --control creates the volume after the rejoin.
"""
from fault_directory import create_file_system_pair, describe_status
from full_disk import fill_file_system, get_allocated_mib
from pair_harness import BLOCK_SIZE, MIB, log_event, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, run_shell

DISCARD_BYTES, REJOIN_TIMEOUT = 200 * MIB, 30


def commit_discard(node):
    """Wait until node's image is deallocated, and make ext4 release those blocks."""
    wait_until(lambda: get_allocated_mib(node) == 0, 60, f"the image of {node.name} is deallocated")
    run_shell(f"sync --file-system {node.data_directory}")


def run_scenario():
    pair = create_file_system_pair("ext4", [400 * MIB] * 2)
    a, b = pair.nodes
    pair.create_volume(1024 * MIB)
    a.write_blocks("old", range(DISCARD_BYTES // BLOCK_SIZE))
    b.stop_process()
    fill_file_system(b.data_directory)
    a.wait_degraded()
    handle = a.open_export()
    handle.trim(DISCARD_BYTES, 0)
    handle.flush()
    handle.shutdown()
    commit_discard(a)
    if IS_CONTROL:
        b.start_process()
        pair.wait_in_sync()
        commit_discard(b)
    a.run_command("volume", "create", "second", "--size", 8 * MIB)
    if not IS_CONTROL:
        b.start_process()
    log_event("the volume second exists, and b runs")
    if not poll_until(pair.is_in_sync, REJOIN_TIMEOUT):
        wait_until(lambda: "no space left on device" in a.read_log(), 10, "a logs the ENOSPC of b")
        record_violation(f"b has not rejoined, and keeps {get_allocated_mib(b)} MiB of discarded data: {describe_status(a)}")


run_main(run_scenario)
