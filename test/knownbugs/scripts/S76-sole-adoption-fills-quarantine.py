#!/usr/bin/python3
"""A volume is adopted while the peer is away. The resync fills the quarantine with the earlier content of the peer's disk.

Usage: sole-adoption-fills-quarantine.py [--control]
With --control the peer is connected during the adoption.
"""
from pair_harness import Pair, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL, log_status

BLOCK_COUNT = 80000


def run_scenario():
    pair = Pair()
    a, b = pair.nodes
    paths = [f"{pair.directory}/disk-{node.name}.raw" for node in pair.nodes]
    for path, version in zip(paths, ("origin", "earlier")):
        with open(path, "wb") as image:
            image.writelines(make_block(version, index) for index in range(BLOCK_COUNT))
    if not IS_CONTROL:
        b.stop_process()
        a.wait_degraded()
    a.run_command("volume", "adopt", "vm", "--path-a", paths[0], "--path-b", paths[1])
    if not IS_CONTROL:
        b.start_process()
    pair.wait_in_sync(90)
    log_status(a)
    if byte_count := sum(node.count_quarantine_bytes() for node in pair.nodes):
        record_violation(f"the adoption has put {byte_count} bytes into the quarantine")


run_main(run_scenario)
