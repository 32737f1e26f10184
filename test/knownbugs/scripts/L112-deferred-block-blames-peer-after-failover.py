#!/usr/bin/python3
"""L90 with a failover. Node b is stopped during a write, and returns while a cannot read that block for over 10 s.
The daemon of a dies, and returns with a readable disk. The disk of b damages nothing.

Expected: no report names b as damaged, and a's read-error stays. --control injects no read error.
"""
import time

from deferral_helpers import INDEX, create_written_pair, fail_reads, wait_linked
from pair_harness import check_versions, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair, paths = create_written_pair()
    a, b = pair.nodes
    b.stop_process()
    a.wait_degraded()
    a.write_blocks("new", [INDEX])
    time.sleep(1)
    if not IS_CONTROL:
        fail_reads(a)
    b.start_process()
    log_event(f"reports during the read error: {wait_linked(pair).list_reports()}")
    a.kill_process()
    b.wait_degraded()
    b.read_versions([INDEX])  # The sole node gives its own verdict on the block.
    a.disk.clear_rules()
    a.start_process()
    primary = wait_linked(pair)
    _, reports = pair.log_outcome(paths, [INDEX])
    check_versions(primary, [INDEX], "new")
    if any(report[4] == "b" for report in reports):
        record_violation(f"a report names the healthy node b: {reports}")


run_main(run_scenario)
