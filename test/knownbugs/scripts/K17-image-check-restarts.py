#!/usr/bin/python3
"""Both daemons crash, so their images are unchecked. The end of each image is slow to read. When the check has reached it, both daemons restart cleanly.

Expected: the check keeps its progress, and does not read the image's start again. --control omits the restart.
"""
import signal

from fault_directory import READ, create_fault_pair, wait_healthy
from pair_harness import BLOCK_SIZE, MIB, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL

GIB = 1 << 30


def get_checked_bytes(node):
    """Return the progress of the check of node's images, or 0 if its status lists no check."""
    return sum(check["done_bytes"] for check in node.get_status().get("unchecked") or [] if check["node"] == node.name)


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume(100 * GIB)
    for offset, length in (
        (0, MIB),
        (90 * GIB, 64 * MIB),
        (GIB, 16 * MIB),
    ):  # Each start reads the newest writes, which are those at 1 GiB.
        pair.a.write_blocks("old", range(offset // BLOCK_SIZE, (offset + length) // BLOCK_SIZE))
    pair.signal_nodes(signal.SIGTERM)
    pair.start_nodes()
    pair.wait_in_sync()
    pair.signal_nodes(signal.SIGKILL)
    for node in pair.nodes:
        node.disk.set_rule(0, READ, "vm.img", start=90 * GIB, error=0, delay_ms=1500)
    pair.start_nodes()
    wait_until(lambda: get_checked_bytes(pair.a) >= 2 * GIB, 30, "the start of a's image is checked")
    if not IS_CONTROL:
        pair.signal_nodes(signal.SIGTERM)
    pair.a.disk.set_rule(1, READ, "vm.img", end=MIB, error=0)
    if not IS_CONTROL:
        pair.start_nodes()
    for node in pair.nodes:
        node.disk.set_rule(0, 0)
    wait_healthy(pair, 30)
    if pair.a.disk.get_hit_count(1):
        record_violation("the image check started again from the beginning")


run_main(run_scenario)
