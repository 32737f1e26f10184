#!/usr/bin/python3
"""Node a adopts 320 MiB of data alone, with --path-b naming an empty file in the file system of b's data directory, which has 256 MiB.
Node a dies, b is forcibly promoted, and a rejoins. Expected: the rejoin is refused, and the guest of another volume can still write 16 MiB on b.
With --control, b has the default path."""
import shutil

import nbd

# fault_directory executes the script again, so it must precede scenario_helpers.
from fault_directory import create_file_system_pair
from pair_harness import MIB, log_event, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, log_status


def run_scenario():
    pair = create_file_system_pair("tmpfs", [1024 * MIB, 256 * MIB])
    a, b = pair.nodes
    pair.create_volume(16 * MIB, "other")
    paths = [f"{node.data_directory}/named.raw" for node in pair.nodes]
    with open(paths[0], "wb") as source:
        source.write(b"s" * 320 * MIB)
    open(paths[1], "w").close()
    b.stop_process()
    a.wait_degraded()
    a.run_command("volume", "adopt", "vm", "--path-a", paths[0], *([] if IS_CONTROL else ["--path-b", paths[1]]))
    a.kill_process()
    b.start_process()
    force_promotion(b)
    a.start_process()
    wait_until(lambda: a.get_status().get("replica") == "diverged", 30, "a has diverged")
    wait_until(lambda: a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0, 30, "a rejoins")

    def is_refused():
        return "volume delete vm" in str(b.get_status()["problems"])

    wait_until(
        lambda: pair.is_in_sync() or is_refused() or shutil.disk_usage(b.data_directory).free < 2 * MIB,
        90,
        "the resync ends or fills b's disk",
    )
    log_event(f"free bytes on b: {shutil.disk_usage(b.data_directory).free}")
    try:
        b.write_blocks("guest", range(4096), "other")
    except nbd.Error as error:
        record_violation(f"a write to another volume fails with {error.errno}")
    log_status(b)


run_main(run_scenario)
