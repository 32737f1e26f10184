#!/usr/bin/python3
"""With degraded_writes = "refuse", the secondary goes silent while writes of blocks 2 and 4 are in flight.
After the exclusion, another connection reads block 3, which was written and flushed earlier.

Expected (D6): the read is served at once, because it overlaps no unfinished write.
--control sends the two writes after the exclusion, so that they are held but were not in flight.
"""
import signal
import time

import nbd

from pair_harness import BLOCK_SIZE, MIB, Pair, classify_block, log_event, make_block, record_violation, run_main

IN_FLIGHT_INDEXES, READ_INDEX, MAX_READ_SECONDS = (2, 4), 3, 3


def run_scenario(option=None):
    is_control = option == "--control"
    pair = Pair(settings={"degraded_writes": "refuse"})
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("acknowledged", range(8))
    writer, reader = pair.a.open_export(), pair.a.open_export()
    pair.b.process.send_signal(signal.SIGSTOP)
    log_event("SIGSTOP b")
    if is_control:
        pair.a.wait_degraded()
    else:
        time.sleep(0.05)
    for index in IN_FLIGHT_INDEXES:
        writer.aio_pwrite(make_block("unfinished", index), index * BLOCK_SIZE)
    pair.a.wait_degraded()
    time.sleep(2)
    started_at = time.monotonic()
    try:
        result = classify_block(bytes(reader.pread(BLOCK_SIZE, READ_INDEX * BLOCK_SIZE)), READ_INDEX)
    except nbd.Error as error:
        result = error.errno
    seconds = time.monotonic() - started_at
    log_event(f"the read of block {READ_INDEX} returned {result} after {seconds:.1f} s")
    if result != "acknowledged" or seconds > MAX_READ_SECONDS:
        record_violation(f"expected the acknowledged data within {MAX_READ_SECONDS} s")


run_main(run_scenario)
