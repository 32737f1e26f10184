#!/usr/bin/python3
"""The secondary restarts without the image of one of two volumes.

Expected: the other volume has two copies again, and can fail over. --control leaves the image in place.
"""
import os

from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = Pair()
    pair.create_volume(16 * MIB, "intact")
    _, image_path = pair.create_volume(16 * MIB, "missing", is_named=True)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", range(100), "intact")
    if not IS_CONTROL:
        os.rename(image_path, f"{image_path}.absent")
    pair.b.start_process()
    if not poll_until(pair.is_in_sync, 20):
        record_violation(f"the volume with two intact images cannot fail over: {pair.b.get_status()['problems']}")


run_main(run_scenario)
