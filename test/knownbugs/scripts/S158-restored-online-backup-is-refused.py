#!/usr/bin/python3
"""Node b's data directory is restored, without a reboot, from a backup that was taken while its daemon ran. All 200 MiB were rewritten since.

Expected: b starts as outdated, and catches up. --control stops the daemon for the backup.
"""
import subprocess

from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair, indexes = Pair(), range(200 * 256)
    a, b = pair.nodes
    pair.create_volume(256 * MIB)
    a.write_blocks("old", indexes)
    if IS_CONTROL:
        b.stop_process()
    backup_directory = f"{pair.directory}/backup"
    b.copy_store(backup_directory)
    if IS_CONTROL:
        b.start_process()
        pair.wait_in_sync()
    a.write_blocks("new", indexes)
    b.stop_process()
    b.erase_store()
    subprocess.run(["mv", f"{backup_directory}/metadata", f"{backup_directory}/volumes", b.data_directory], check=True)
    b.start_process()
    poll_until(lambda: not b.is_running() or pair.is_in_sync(), 60)
    if b.is_running():
        pair.wait_in_sync()
    else:
        record_violation(f"b does not start: {b.read_log().splitlines()[-1]}")


run_main(run_scenario)
