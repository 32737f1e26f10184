#!/usr/bin/python3
"""A guest discards 256 MiB of data during a snapshot with default limits. Each read of the primary's image takes 100 ms.

Expected: the snapshot stays readable. --control omits the discard.
"""
from fault_directory import READ, create_fault_pair
from pair_harness import MIB, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = create_fault_pair()
    pair.create_volume("100G")
    pair.a.write_blocks("old", range(65536))
    log_event(pair.a.run_command("volume", "snapshot", "create", "vm", "backup", "--json").stdout)
    pair.a.disk.set_rule(0, READ, "vm.img", error=0, delay_ms=100)
    if not IS_CONTROL:
        pair.a.open_export().trim(256 * MIB, 0)
    pair.a.disk.clear_rules()
    listing = pair.a.run_command("volume", "snapshot", "list", "--json").stdout
    log_event(" ".join(listing.split()))
    if "failed" in listing:
        record_violation("the guest's discard failed the snapshot")


run_main(run_scenario)
