#!/usr/bin/python3
"""A sole node stops cleanly, and loses both state files of a volume. Its image, log and checksums are intact. Both nodes start.

Expected: the pair serves without an operator. --control removes only one of the two files.
"""
import os

from pair_harness import MIB, Pair, check_versions, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, log_status


def run_scenario():
    pair, indexes = Pair(), range(100)
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", indexes)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.stop_process()
    for kind in ("state",) if IS_CONTROL else ("state", "state.mirror"):
        os.remove(pair.a.get_metadata_path(kind))
    pair.start_nodes()
    if primary := poll_until(pair.find_primary, 25):
        return check_versions(primary, indexes, "new")
    log_status(pair.a)
    if "promote --force" not in str(pair.a.get_status()["problems"]):
        raise RuntimeError("no node serves, and status does not ask for a promotion")
    record_violation("no node serves, and status asks for promote --force")


run_main(run_scenario)
