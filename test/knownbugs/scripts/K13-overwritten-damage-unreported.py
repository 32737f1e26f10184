#!/usr/bin/python3
"""A block of b's image is damaged, and a guest overwrites it before a scan reaches it.

Expected (promise 7): the divergence is reported. --control omits the guest's write.
"""
from pair_harness import BLOCK_SIZE, MIB, Pair, flip_bit, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair, index = Pair(), 16000
    paths = pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", range(16384))
    pair.a.run_command("verify", "run")
    flip_bit(paths[1], index * BLOCK_SIZE + 2000)
    if not IS_CONTROL:
        pair.a.write_blocks("new", [index])
    _, reports = pair.log_outcome(paths, [index])
    if not reports:
        record_violation(f"the damage to block {index} was never reported")


run_main(run_scenario)
