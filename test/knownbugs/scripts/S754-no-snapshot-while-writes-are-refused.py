#!/usr/bin/python3
"""With degraded_writes = "refuse", the secondary stops, and the operator creates a snapshot for a backup.

Expected: the snapshot is created, since the sole node still serves reads. --control leaves degraded_writes at its default.
"""
from pair_harness import MIB, Pair, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = Pair(settings={} if IS_CONTROL else {"degraded_writes": "refuse"})
    pair.create_volume(8 * MIB)
    pair.a.write_blocks("new", range(256))
    pair.b.stop_process()
    pair.a.wait_degraded()
    if (result := pair.a.run_command("volume", "snapshot", "create", "vm", "backup", check=False)).returncode:
        record_violation(f"the snapshot has failed: {result.stderr.strip()}")


run_main(run_scenario)
