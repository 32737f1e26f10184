#!/usr/bin/python3
"""Node a is promoted by force without the witness, and its peer returns behind a cut link. While a's daemon restarts, b takes over and acknowledges writes.

Expected: a serves no old data. --control lets a reach the witness at its start.
"""
import time

from pair_harness import MIB, Pair, check_versions, poll_until, run_main
from scenario_helpers import IS_CONTROL, force_promotion


def run_scenario():
    pair, indexes = Pair(has_proxies=True), range(100)
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", indexes)
    pair.a.witness_proxy.set_cut(True)
    time.sleep(2)
    pair.b.kill_process()
    force_promotion(pair.a)
    pair.cut_link()
    pair.b.start_process()
    time.sleep(2)
    pair.a.stop_process()
    pair.b.wait_serving()
    pair.b.write_blocks("current", indexes)
    pair.b.stop_process()
    pair.a.witness_proxy.set_cut(not IS_CONTROL)
    pair.a.start_process()
    if poll_until(lambda: pair.a.get_status().get("serving"), 18):
        check_versions(pair.a, indexes, "current")


run_main(run_scenario)
