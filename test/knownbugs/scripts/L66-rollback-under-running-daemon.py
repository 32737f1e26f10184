#!/usr/bin/python3
"""Node b's image is rolled back under its daemon, which then restarts cleanly. Node a dies once `status --check` exits with 0.

Expected: `status --check` fails until b's image is repaired. --control rolls the image back while b is stopped.
"""
import os
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, is_healthy

# Continuous verify starts at block 0, and does not reach INDEXES within the run.
INDEXES = range(8000, 9000)


def run_scenario():
    pair = Pair()
    _, image_path = pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", INDEXES)
    pair.a.write_blocks("new", INDEXES)
    if IS_CONTROL:
        pair.b.stop_process()
    with open(image_path, "r+b") as image:
        image.seek(INDEXES.start * BLOCK_SIZE)
        image.write(b"".join(make_block("old", index) for index in INDEXES))
        image.flush()
        os.fsync(image.fileno())
    if not IS_CONTROL:
        pair.b.stop_process()
    pair.b.start_process()
    time.sleep(12)
    wait_until(lambda: is_healthy(pair.a) and is_healthy(pair.b), 30, "status --check exits with 0")
    pair.a.kill_process()
    pair.b.wait_serving()
    versions = pair.b.read_versions(INDEXES)
    if set(versions) != {"new"}:
        record_violation(f"expected version new after a failover of a healthy pair, got {versions}")


run_main(run_scenario)
