#!/usr/bin/python3
"""An NBD tool that has only read stays connected to node a during a switchover.

Expected: no VM has the volume, so a tool on the new primary can write. --control omits the switchover.
"""
from pair_harness import BLOCK_SIZE, MIB, Pair, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = Pair()
    pair.create_volume(16 * MIB)
    reader = pair.a.open_export()
    reader.pread(BLOCK_SIZE, 0)
    if not IS_CONTROL:
        pair.a.run_command("switchover")
    primary = pair.wait_in_sync()
    if primary.open_export().is_read_only():
        record_violation(f"a tool on the primary {primary.name} gets a read-only export")


run_main(run_scenario)
