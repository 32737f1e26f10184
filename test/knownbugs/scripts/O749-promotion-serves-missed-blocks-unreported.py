#!/usr/bin/python3
"""Node a's image fails a write, which is acknowledged without it. Both nodes lose power, only a returns, and it is forcibly promoted.

Expected: a report names the volume whose writes a has missed. --control injects no write error.
"""
from fault_directory import WRITE, create_fault_pair
from pair_harness import MIB, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory


def run_scenario():
    pair, indexes = create_fault_pair(), range(256)
    a, b = pair.nodes
    pair.create_volume(8 * MIB)
    a.write_blocks("old", indexes)
    if not IS_CONTROL:
        a.disk.set_rule(0, WRITE, "vm.img")
    a.write_blocks("new", indexes)
    for node in pair.nodes:
        node.process.kill()
    for node in pair.nodes:
        node.process.wait(30)
    clear_run_directory(a, b)
    a.disk.clear_rules()
    a.start_process()
    wait_until(a.get_status, 30, "a answers")
    a.run_command("promote", "--force", "--yes")
    a.wait_serving()
    if (old_count := len(indexes) - a.count_differing_blocks("old", indexes)) and not a.list_reports():
        record_violation(f"{old_count} flushed blocks are served in their old version, without a report")


run_main(run_scenario)
