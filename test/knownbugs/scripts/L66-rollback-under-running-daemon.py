#!/usr/bin/python3
"""Node b's whole image is rolled back under its running daemon. With the argument "restart", b then stops cleanly and starts again.
Node a dies once `status --check` exits with 0.

Expected (promise 12): `status --check` fails until the image is good. --control rolls the image back while b is stopped.
"""
import time

from pair_harness import MIB, Pair, check_versions, log_event, read_image_versions, run_main, wait_until
from scenario_helpers import IS_CONTROL, is_healthy, write_file_blocks


def run_scenario(sequel="restart"):
    pair, indexes = Pair(), range(8000, 9000)
    paths = pair.create_volume(64 * MIB)
    pair.a.write_blocks("old", indexes)
    pair.a.write_blocks("new", indexes)
    time.sleep(6)
    if IS_CONTROL:
        pair.b.stop_process()
    write_file_blocks(paths[1], "old", indexes)
    if sequel == "restart" or IS_CONTROL:
        pair.b.stop_process()
        pair.b.start_process()
    time.sleep(12)
    wait_until(lambda: is_healthy(pair.a) and is_healthy(pair.b), 30, "status --check exits with 0")
    log_event(f"status --check exits with 0 on both nodes; image b={read_image_versions(paths[1], indexes)}")
    pair.a.kill_process()
    pair.b.wait_serving()
    check_versions(pair.b, indexes, "new")


run_main(run_scenario)
