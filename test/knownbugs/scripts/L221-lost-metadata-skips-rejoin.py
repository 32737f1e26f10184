#!/usr/bin/python3
"""a serves alone, and then loses all of metadata/. b is forcibly promoted, and a starts afterwards.

Expected: a keeps its image until `rejoin --discard-local-writes`. --control keeps the metadata.
"""
import shutil
import time

from pair_harness import MIB, Pair, poll_until, read_image_versions, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion

INDEXES = range(100)


def run_scenario():
    pair = Pair()
    path = pair.create_volume(16 * MIB)[0]
    pair.a.write_blocks("old", INDEXES)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("sole", INDEXES)
    pair.a.stop_process()
    clear_run_directory(pair.a)
    if not IS_CONTROL:
        shutil.rmtree(f"{pair.a.data_directory}/metadata")
    pair.b.start_process()
    force_promotion(pair.b)
    time.sleep(5)  # The promotion must reach the witness before a reads it.
    pair.a.start_process()
    poll_until(pair.is_in_sync, 25)
    versions = read_image_versions(path, INDEXES)
    if versions != {"sole": len(INDEXES)}:
        record_violation(f"the image of a was overwritten without a rejoin: it has {versions}")


run_main(run_scenario)
