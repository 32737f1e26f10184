#!/usr/bin/python3
"""Both nodes lose power during a write to block 100. The write has reached a's image, but neither b's image nor a log. No disk is damaged.
The script creates that state by writing to a's image while the nodes are down, in a region that a guest has just written.

Expected (promise 8): no report of damage. --control omits the interrupted write.
"""
import signal

from pair_harness import MIB, Pair, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, write_file_blocks


def run_scenario():
    pair = Pair()
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.signal_nodes(signal.SIGTERM)
    pair.start_nodes()
    pair.wait_in_sync().write_blocks("recent", range(2000, 2100))
    cut_power(pair)
    if not IS_CONTROL:
        write_file_blocks(paths[0], "new", [100])
    pair.start_nodes()
    pair.wait_in_sync().read_versions([100])
    _, reports = pair.log_outcome(paths, [100])
    if damage_reports := [report for report in reports if report[3] == "checksum-mismatch"]:
        record_violation(f"an outage without damage was reported as checksum-mismatch: {damage_reports}")


run_main(run_scenario)
