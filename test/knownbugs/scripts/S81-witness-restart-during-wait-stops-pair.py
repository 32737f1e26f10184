#!/usr/bin/python3
"""L104's steps: promoted node b replaces the valid lease of a, which becomes diverged. 2 s later the witness's process restarts.

Expected (M5, M10): b confirms its record and serves, as a sole node with a valid lease does. --control does not restart the witness.
"""
import time

from pair_harness import MIB, Pair, check_versions, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, log_status

INDEXES = range(100)


def run_scenario():
    pair = Pair(has_proxies=True)
    pair.create_volume(16 * MIB)
    pair.cut_link()
    pair.a.wait_degraded()
    pair.a.write_blocks("old", INDEXES)
    wait_until(lambda: pair.b.get_status()["state"] == "degraded", 10, "b learns of its exclusion")
    pair.b.witness_proxy.set_cut(True)
    pair.a.kill_process()
    force_promotion(pair.b)
    pair.b.write_blocks("current", INDEXES)
    time.sleep(2)
    pair.a.start_process()
    pair.a.wait_serving()
    pair.b.witness_proxy.set_cut(False)
    wait_until(lambda: pair.a.get_status()["replica"] == "diverged", 15, "a is diverged")
    time.sleep(1)
    if not IS_CONTROL:
        pair.witness.stop_process()
        pair.witness.start_process()
    time.sleep(2)
    pair.cut_link(False)
    time.sleep(2)
    if not poll_until(lambda: pair.b.get_status()["serving"], 15):
        for node in pair.nodes:
            log_status(node)
        return record_violation("no node serves 15 s after the witness and the link are back")
    check_versions(pair.b, INDEXES, "current")


run_main(run_scenario)
