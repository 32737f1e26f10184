#!/usr/bin/python3
"""A block with a flipped bit is repaired, and its volume is deleted.

Expected: no file of the data directories' quarantines holds the volume's data. --control omits the damage.
"""
import glob
import os

from pair_harness import BLOCK_SIZE, MIB, Pair, flip_bit, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair, index = Pair(), 100
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("customer", range(1000))
    pair.a.run_command("verify", "run")
    if not IS_CONTROL:
        flip_bit(paths[0], index * BLOCK_SIZE + 4000)
    pair.log_outcome(paths, [index])
    pair.a.run_command("volume", "delete", "vm")
    for path in glob.glob(f"{pair.directory}/pair0/*/metadata/quarantine/*"):
        if make_block("customer", index)[:2048] in open(path, "rb").read():
            record_violation(f"the deleted volume's data remains in the quarantine: {os.path.basename(path)}")


run_main(run_scenario)
