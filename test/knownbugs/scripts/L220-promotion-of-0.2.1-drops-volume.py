#!/usr/bin/python3
"""On 0.2.1, node a serves alone, creates a volume and stops. Node b is forcibly promoted. The pair is upgraded, and a rejoins.
Expected: the volume returns. Variants: default; named (b creates a volume with the same paths, so a's image must remain in place).
With --control, the upgrade precedes the promotion."""
import os
import time

from pair_harness import Pair, check_versions, log_event, poll_until, record_violation, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL, force_promotion, is_healthy, list_surviving_indexes, log_status

INDEXES = range(100)


def upgrade_pair(pair):
    select_release()
    for daemon in (pair.witness, pair.b):
        if daemon.is_running():
            daemon.stop_process()
            daemon.start_process()
            time.sleep(4)


def run_scenario(variant="default"):
    select_release("0.2.1")
    pair = Pair(is_started=False)
    a, b = pair.nodes
    pair.witness.start_process()
    pair.start_nodes()
    a.wait_serving()
    time.sleep(3)
    pair.create_volume("16M")
    b.stop_process()
    a.wait_degraded()
    paths = pair.create_volume("16M", "later", is_named=variant == "named")
    a.write_blocks("v1", INDEXES, "later")
    a.stop_process()
    if IS_CONTROL:
        upgrade_pair(pair)
    b.start_process()
    time.sleep(12)
    force_promotion(b)
    if not IS_CONTROL:
        upgrade_pair(pair)
    b.wait_serving()
    if variant == "named":
        b.run_command("volume", "create", "later", "--size", "16M", "--path-a", paths[0], "--path-b", paths[1])
    a.start_process()
    wait_until(lambda: a.get_status().get("replica") == "diverged", 20, "node a is diverged")
    a.run_command("rejoin", "--discard-local-writes", "--yes")
    poll_until(lambda: is_healthy(a) and is_healthy(b), 40)
    log_status(b)
    log_event(f"files of node a: {os.listdir(a.data_directory + '/volumes')}")
    if variant == "named":
        if (surviving_count := len(list_surviving_indexes(pair, paths, "v1", INDEXES))) < len(INDEXES):
            record_violation(f"{surviving_count} of {len(INDEXES)} flushed blocks remain in an image or a quarantine")
    elif "later" not in [entry["name"] for entry in b.get_status()["volumes"]]:
        record_violation("volume later has not returned")
    else:
        check_versions(b, INDEXES, "v1", "later")


run_main(run_scenario)
