#!/usr/bin/python3
"""With degraded_writes = "refuse", the secondary stops while a client only reads from the primary.

Expected (D6): every read succeeds. --control uses degraded_writes = "allow".
"""
import os
import random
import time

import nbd

from pair_harness import BLOCK_SIZE, MIB, Pair, count_values, log_event, record_violation, run_main

QUEUE_DEPTH, READ_BYTES, VOLUME_BYTES = 32, 64 << 10, 64 * MIB


def run_scenario(option=None):
    # A read must be in progress at the disk, so the images must not be on tmpfs.
    pair = Pair(settings={"degraded_writes": "allow" if option == "--control" else "refuse"}, parent_directory="/var/tmp")
    pair.create_volume(VOLUME_BYTES)
    pair.a.write_blocks("data", range(VOLUME_BYTES // BLOCK_SIZE))
    handle, failures, read_count = pair.a.open_export(), [], 0

    def handle_completion(error):
        nonlocal read_count
        read_count += 1
        if error.value:
            failures.append((round(time.monotonic() - stopped_at, 2), os.strerror(error.value)))
        return 1

    pair.b.stop_process()
    stopped_at, buffer = time.monotonic(), nbd.Buffer(READ_BYTES)
    while time.monotonic() < stopped_at + 20:
        while handle.aio_in_flight() < QUEUE_DEPTH:
            handle.aio_pread(buffer, random.randrange(VOLUME_BYTES // READ_BYTES) * READ_BYTES, completion=handle_completion)
        handle.poll(100)
    status = pair.a.get_status()
    log_event(f"read_count={read_count}, state={status['state']}, serving={status['serving']}")
    if failures:
        record_violation(f"{len(failures)} reads of intact blocks failed; (seconds after the stop, error): {count_values(failures)}")


run_main(run_scenario)
