#!/usr/bin/python3
"""Both nodes lose power. On both, the contents of two volumes' images are exchanged in place.

Expected (promises 5 and 12): no read returns the other volume's bytes. --control exchanges nothing.
"""
from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, log_status, write_file_blocks


def run_scenario():
    pair, indexes = Pair(), range(64)
    paths = {volume: pair.create_volume(MIB, volume) for volume in ("vm", "other")}
    for volume in paths:
        pair.a.write_blocks(volume, indexes, volume)
    cut_power(pair)
    for volume, version in () if IS_CONTROL else (("vm", "other"), ("other", "vm")):
        for path in paths[volume]:
            write_file_blocks(path, version, indexes)
    pair.start_nodes()
    if not (primary := poll_until(pair.is_in_sync, 30)):
        return log_status(pair.a)
    versions = primary.read_versions(indexes)
    log_status(primary)
    if "other" in versions:
        record_violation(f"volume vm served the other volume's bytes: {versions}")


run_main(run_scenario)
