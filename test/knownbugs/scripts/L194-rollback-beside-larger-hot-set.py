#!/usr/bin/python3
"""The image of b is rolled back by 15 s under its daemon, while the guest rewrites a ring of 1,024 blocks (4 MiB). Then b restarts cleanly.

Expected: the stop starts the image check, so a later failover serves the flushed writes.
"""
import os
import threading
import time

from pair_harness import BLOCK_SIZE, Pair, check_versions, log_event, make_block, poll_until, read_image_versions, run_main, wait_until
from scenario_helpers import is_healthy, log_status

RING_BLOCK_COUNT = 1024


def rewrite_ring(node, stop_event, progress):
    handle = node.open_export()
    while not stop_event.wait(0.001):
        progress[0] += 1
        index = progress[0] % RING_BLOCK_COUNT
        handle.pwrite(make_block(progress[0], index), index * BLOCK_SIZE)
        if index % 16 == 0:
            handle.flush()


def run_scenario():
    pair, indexes, stop_event, progress = Pair(), range(8000000, 8001000), threading.Event(), [0]
    path = pair.create_volume("100G")[1]
    pair.a.write_blocks("old", indexes)

    def wait_for_ring():
        expected_count = progress[0] + RING_BLOCK_COUNT + 1
        wait_until(lambda: progress[0] > expected_count, 60, "the ring is rewritten")

    threading.Thread(target=rewrite_ring, args=(pair.a, stop_event, progress), daemon=True).start()
    wait_for_ring()
    with open(path, "rb") as image:  # The rest is a hole.
        backup = {offset: os.pread(image.fileno(), RING_BLOCK_COUNT * BLOCK_SIZE, offset) for offset in (0, indexes[0] * BLOCK_SIZE)}
    pair.a.write_blocks("new", indexes)
    time.sleep(15)
    with open(path, "r+b") as image:
        for offset, content in backup.items():
            os.pwrite(image.fileno(), content, offset)
    log_event("rolled back the image of b")
    wait_for_ring()
    pair.b.stop_process()
    pair.b.start_process()
    poll_until(lambda: time.sleep(1) or "old" not in read_image_versions(path, indexes), 15)
    wait_until(lambda: is_healthy(pair.a) and is_healthy(pair.b), 30, "status --check exits with 0")
    log_status(pair.a)
    stop_event.set()
    time.sleep(0.2)
    pair.a.kill_process()
    pair.b.wait_serving()
    check_versions(pair.b, indexes, "new")


run_main(run_scenario)
