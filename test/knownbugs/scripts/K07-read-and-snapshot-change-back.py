#!/usr/bin/python3
"""During b's resync, a write tears on a's failing disk and succeeds on b. A guest and a snapshot read the block. b then stops, and both read it again.

Expected (D9, T8, T9): with no write between them, two successful reads are equal. --control: a's disk accepts the repair.
"""
import os
import threading

import nbd

from fault_directory import WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, log_event, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL

INDEX, BLOCK_COUNT = 20000, 16  # A write of over 32 KiB goes to the image directly.


def make_content(version, first=INDEX):
    return b"".join(make_block(version, index) for index in range(first, first + BLOCK_COUNT))


def expect_failure(request, *arguments):
    try:
        request(*arguments)
    except nbd.Error:
        return
    raise RuntimeError(f"{request.__name__} succeeded although the disk failed it")


def write_torn(node, handle, version, stored_length):
    """The disk stores stored_length bytes of the write, and then fails it."""

    def store_sectors():
        wait_until(node.disk.get_hit_count, 5, "the write reaches the disk")
        with open(f"{node.disk.backing_path}/volumes/vm.img", "r+b") as image:
            os.pwrite(image.fileno(), make_content(version)[:stored_length], INDEX * BLOCK_SIZE)

    node.disk.set_rule(0, WRITE, "vm.img", start=INDEX * BLOCK_SIZE, end=(INDEX + 1) * BLOCK_SIZE, delay_ms=300, count=1)
    thread = threading.Thread(target=store_sectors)
    thread.start()
    expect_failure(handle.pwrite, make_content(version), INDEX * BLOCK_SIZE)
    thread.join()
    log_event(f"the write of version {version} failed after {stored_length} bytes")


def run_scenario():
    pair = create_fault_pair()
    a, b = pair.nodes
    pair.create_volume(96 * MIB)
    b.stop_process()
    a.wait_degraded()
    a.write_blocks("old", range(INDEX, INDEX + BLOCK_COUNT))
    a.write_blocks("filler", range(16384))
    handle = a.open_export()
    b.disk.set_rule(0, WRITE, "vm.img", end=64 * MIB, error=0, delay_ms=30)  # The resync takes several seconds.
    b.start_process()
    wait_until(lambda: "resync started" in a.read_log().rpartition("degraded=true")[2], 20, "the resync starts")
    write_torn(a, handle, "new", 512)
    if not IS_CONTROL:
        a.disk.set_rule(0, WRITE, "vm.img", start=INDEX * BLOCK_SIZE, end=(INDEX + 1) * BLOCK_SIZE)
    a.run_command("volume", "snapshot", "create", "--space", "8M", "vm", "backup")
    exports = ["vm", "vm@backup"]
    first_versions = [a.read_versions([INDEX], export) for export in exports]
    b.kill_process()
    a.wait_degraded()
    for export, first in zip(exports, first_versions):
        second = a.read_versions([INDEX], export)
        if first != second and "EIO" not in first | second:
            record_violation(f"{export} returned {first} and then {second}, without a write")


run_main(run_scenario)
