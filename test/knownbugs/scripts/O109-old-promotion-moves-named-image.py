#!/usr/bin/python3
"""On 0.2.1, node b was once forcibly promoted, and a has rejoined since. Later a stops, and b deletes a volume and creates another on the same named images.
The pair is upgraded, and a returns. Expected: the new volume uses --path-a on node a. With --control, an ordinary failover replaces the promotion."""
import os
import time

from pair_harness import Pair, read_image_versions, record_violation, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL, force_promotion, is_healthy, log_status

INDEXES = range(100)


def run_scenario():
    select_release("0.2.1")
    pair = Pair(is_started=False)
    a, b = pair.nodes
    pair.witness.start_process()
    pair.start_nodes()
    a.wait_serving()
    time.sleep(3)
    paths = pair.create_volume("16M", "old", is_named=True)
    a.write_blocks("old", INDEXES, "old")
    if not IS_CONTROL:
        b.stop_process()
        a.wait_degraded()
        a.stop_process()
        b.start_process()
        time.sleep(12)
        force_promotion(b)
        a.start_process()
        time.sleep(4)
        a.run_command("rejoin", "--discard-local-writes", "--yes")
    wait_until(lambda: b.get_status().get("can_fail_over"), 30, "the pair is in sync")
    a.stop_process()
    b.wait_degraded()
    b.run_command("volume", "delete", "old")
    b.run_command("volume", "create", "new", "--size", "16M", "--path-a", paths[0], "--path-b", paths[1])
    b.write_blocks("new", INDEXES, "new")
    select_release()
    for daemon in (pair.witness, b):
        daemon.stop_process()
        daemon.start_process()
        time.sleep(4)
    b.wait_serving()
    a.start_process()
    wait_until(lambda: is_healthy(a) and is_healthy(b), 60, "a healthy pair")
    log_status(a)
    if (versions := read_image_versions(paths[0], INDEXES)) != {"new": len(INDEXES)}:
        record_violation(f"--path-a holds {versions}, and a's data directory has {os.listdir(a.data_directory + '/volumes')}")


run_main(run_scenario)
