#!/usr/bin/python3
"""A sole node acknowledges flushed writes, and loses power. All its log files return to before those writes, and its image keeps them.
It is forcibly promoted, and the peer rejoins with the older version. One of the new blocks has a flipped bit.

Expected: reads return the flushed writes or fail. --control leaves the log files intact.
"""
import glob
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, copy_file, flip_bit, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion


def run_scenario():
    pair, indexes = Pair(), range(256, 512)
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("other", range(2048, 2304))
    log_paths = glob.glob(f"{pair.a.directory}/metadata/volumes/*.log*") + glob.glob(f"{pair.a.directory}/metadata/group-log*")
    for number, path in enumerate(log_paths):
        copy_file(path, f"{pair.directory}/stale{number}")
    pair.a.write_blocks("new", indexes)
    time.sleep(3)
    pair.a.kill_process()
    clear_run_directory(pair.a)
    for number, path in enumerate([] if IS_CONTROL else log_paths):
        copy_file(f"{pair.directory}/stale{number}", path)
    flip_bit(paths[0], indexes.start * BLOCK_SIZE + 2000)
    pair.a.start_process()
    force_promotion(pair.a)
    pair.a.read_versions(indexes)
    pair.b.start_process()
    wait_until(lambda: pair.is_in_sync() or pair.b.get_status().get("replica") == "diverged", 30, "b is in sync or diverged")
    if not pair.is_in_sync():
        pair.b.run_command("rejoin", "--discard-local-writes", "--yes")
    versions = pair.wait_in_sync().read_versions(indexes)
    pair.log_outcome(paths, indexes)
    if set(versions) - {"new", "EIO"}:
        record_violation(f"expected version new or EIO after the promotion, got {versions}")


run_main(run_scenario)
