#!/usr/bin/python3
"""After a power loss of both nodes, a reconnect during the resync fails a guest's misaligned writes with EIO at once.

The guest writes sequentially, 63 sectors from a block boundary. The link is silent for one second, and no node loses anything then.
--control uses the same steps with aligned writes.
Exit status: 1 = the fault shows, 0 = it does not, 2 = setup error.
"""
import shutil
import signal
import threading
import time

import nbd

from pair_harness import MIB, Pair, log_event, record_violation, run_main

VOLUME_SIZE, WRITE_SIZE, QUEUE_DEPTH = 256 * MIB, 64 << 10, 8


def run_attempt(is_control):
    """Return whether the cut has hit the resync and a split write."""
    pair = Pair(has_proxies=True)
    pair.create_volume(VOLUME_SIZE)
    primary = pair.wait_in_sync()
    handle = primary.open_export()
    for offset in range(0, VOLUME_SIZE // 2, MIB):  # No flush follows, so the resync has to compare these blocks.
        handle.pwrite(b"\x11" * MIB, offset)
    pair.signal_nodes(signal.SIGKILL)
    for node in pair.nodes:
        shutil.rmtree(f"{node.directory}/volatile")  # A reboot empties the run directory.
    pair.start_nodes()
    handle, buffer, failures, success_count = (
        primary.open_export(timeout=30),
        nbd.Buffer.from_bytearray(bytearray(b"\x22" * WRITE_SIZE)),
        [],
        0,
    )

    def record_result(submit_time, error):
        nonlocal success_count
        if error.value:
            failures.append(f"errno={error.value} after {time.monotonic() - submit_time:.2f} s")
        success_count += not error.value
        return 1

    pair.cut_link()
    threading.Timer(1, pair.cut_link, [False]).start()
    for index in range(200):
        offset = VOLUME_SIZE // 2 + (0 if is_control else 63 * 512) + index * WRITE_SIZE
        handle.aio_pwrite(buffer, offset, lambda error, now=time.monotonic(): record_result(now, error))
        while handle.aio_in_flight() >= QUEUE_DEPTH:
            handle.poll(-1)
    while handle.aio_in_flight():
        handle.poll(-1)
    pair.wait_in_sync()
    if primary.read_log().split("msg=started")[-1].split("resync finished")[0].count("resync started") < 2:
        return False
    log_event(f"success_count={success_count} failure_count={len(failures)}")
    if failures:
        record_violation(f"expected no failed write within io_hold_timeout, got {len(failures)}: {failures[0]}")
    return bool(failures)


def run_scenario(*arguments):
    any(run_attempt("--control" in arguments) for _ in range(8))


run_main(run_scenario)
