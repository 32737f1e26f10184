#!/usr/bin/python3
"""Node a serves alone, grows a volume from 16 to 32 MiB, flushes writes to the added range, and loses both catalog files.
The operator runs the advised `promote --force` on a, and b rejoins. Expected (R11): the volume keeps its size and those writes,
at the latest after a repeated `volume resize`. Variants: sparse; named (thick).
With --control, the catalog files are restored from a backup that precedes the growth, instead of being removed."""
import glob
import os
import time

from pair_harness import MIB, Pair, check_versions, log_event, poll_until, read_image_versions, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, is_healthy, list_surviving_indexes, log_status

ADDED_INDEXES = range(5000, 5100)


def run_scenario(variant="sparse"):
    pair = Pair()
    a, b = pair.nodes
    paths = pair.create_volume("16M", is_named=variant == "named")
    a.write_blocks("v1", range(100))
    b.stop_process()
    a.wait_degraded()
    backups = {path: open(path, "rb").read() for path in glob.glob(a.get_metadata_path("catalog") + "*")}
    a.run_command("volume", "resize", "vm", "--size", "32M")
    a.write_blocks("v2", ADDED_INDEXES)
    a.stop_process()
    for path, content in backups.items():
        if IS_CONTROL:
            with open(path, "wb") as file:
                file.write(content)
        else:
            os.remove(path)
    a.start_process()
    wait_until(a.get_status, 15, "node a answers")
    time.sleep(2)
    log_status(a)
    force_promotion(a)
    b.start_process()
    wait_until(lambda: b.get_status().get("replica") == "diverged" or is_healthy(b), 30, "node b is diverged or healthy")
    if not is_healthy(b):
        b.run_command("rejoin", "--discard-local-writes", "--yes")
    poll_until(lambda: is_healthy(a) and is_healthy(b), 20)
    log_status(a)
    volume = a.get_status()["volumes"][0]
    log_event(f"size={volume['size']} ready_size={volume['ready_size']} image of a: {read_image_versions(paths[0], ADDED_INDEXES)}")
    if volume["size"] < 32 * MIB:
        record_violation(f"the volume has shrunk to {volume['size']} bytes")
    result = a.run_command("volume", "resize", "vm", "--size", "32M", check=False)
    log_event(f"volume resize: exit status {result.returncode} {result.stderr}")
    check_versions(a, ADDED_INDEXES, "v2")
    log_event(f"{len(list_surviving_indexes(pair, paths, 'v2', ADDED_INDEXES))} of 100 flushed blocks remain in an image or a quarantine")


run_main(run_scenario)
