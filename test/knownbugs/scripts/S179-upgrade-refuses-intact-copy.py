#!/usr/bin/python3
"""A sole node of 0.3.0 finds damage in blocks that it has not written alone. Both nodes are upgraded, and the peer has intact copies.

Expected: the flushed content is served again. No two versions of these blocks have the same CRC32C.
--control lets the peer return before the upgrade.
"""
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, flip_bit, poll_until, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL

INDEXES = range(100, 110)


def run_scenario():
    select_release("0.3.0")
    pair = Pair()
    a, b = pair.nodes

    def wait_for_repair():
        wait_until(lambda: (status := a.get_status()).get("state") == "in-sync" and status["serving"], 60, "a serves in sync")
        poll_until(lambda: set(a.read_versions(INDEXES)) == {"good"}, 5)

    paths = pair.create_volume(16 * MIB)
    a.write_blocks("good", range(4096))
    time.sleep(4)  # 0.3.0 trims its write log, so that the exclusion marks none of these blocks as dirty.
    b.stop_process()
    a.wait_degraded()
    for index in INDEXES:
        flip_bit(paths[0], index * BLOCK_SIZE + 9)
    a.read_versions(INDEXES)
    if IS_CONTROL:
        b.start_process()
        wait_for_repair()
        b.stop_process()
        a.wait_degraded()
    a.stop_process()
    select_release()
    pair.start_nodes()
    wait_for_repair()
    check_versions(a, INDEXES, "good")


run_main(run_scenario)
