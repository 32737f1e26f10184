#!/usr/bin/python3
"""Node a serves alone, and writes 320 MiB to a new sparse volume. It dies, b is forcibly promoted, and a rejoins. Node b has 256 MiB of space.

Expected: the guest of another volume can still write 16 MiB on b. --control gives b enough space.
"""
import shutil

import nbd

from fault_directory import create_file_system_pair
from pair_harness import MIB, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, log_status


def run_scenario():
    pair = create_file_system_pair("tmpfs", [1024 * MIB, (1024 if IS_CONTROL else 256) * MIB])
    pair.create_volume(16 * MIB, "other")
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.create_volume(320 * MIB)
    pair.a.write_blocks("returning", range(320 * 256))
    pair.a.kill_process()
    pair.b.start_process()
    force_promotion(pair.b)
    pair.a.start_process()
    wait_until(lambda: pair.a.get_status().get("replica") == "diverged", 30, "a has diverged")
    wait_until(lambda: pair.a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0, 30, "a rejoins")
    wait_until(
        lambda: pair.is_in_sync() or shutil.disk_usage(pair.b.data_directory).free < 2 * MIB, 180, "the resync ends or fills b's disk"
    )
    try:
        pair.b.write_blocks("guest", range(4096), "other")
    except nbd.Error as error:
        record_violation(f"a write to another volume fails with {error.errno}")
    log_status(pair.b)


run_main(run_scenario)
