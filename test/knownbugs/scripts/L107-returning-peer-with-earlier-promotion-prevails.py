#!/usr/bin/python3
"""Node a serves alone under a forced promotion that b has not seen, and is stopped.

Node b, which cannot reach the witness, is forced later, and acknowledges writes. Then a starts, and the replication link returns.

Expected (T14, D2; docs/membership.md, "Two promotions", row 1): b keeps serving, since a has no later promotion.
--control does not promote a.
"""
import time

from pair_harness import MIB, Pair, check_versions, run_main, wait_until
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
    time.sleep(2)
    if not IS_CONTROL:
        force_promotion(pair.a)
        time.sleep(2)
    pair.a.stop_process()
    force_promotion(pair.b)
    pair.b.write_blocks("current", INDEXES)
    time.sleep(2)
    pair.a.start_process()
    pair.a.wait_serving()
    time.sleep(2)
    pair.cut_link(False)
    time.sleep(8)
    for node in pair.nodes:
        log_status(node)
    check_versions(wait_until(pair.find_primary, 15, "a node serves"), INDEXES, "current")


run_main(run_scenario)
