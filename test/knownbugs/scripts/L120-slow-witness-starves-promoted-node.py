#!/usr/bin/python3
"""Node a serves alone, and dies. Node b is forced without the witness. a returns and serves, with the link down. b then reaches the witness with a long round trip.

Expected (docs/membership.md, "Two promotions", row 1): b prevails, and a stops.
Arguments: the round trip in seconds (default 1.2). --control uses 0.02 s.
"""
import queue
import socket
import threading
import time

import nbd

from pair_harness import MIB, Pair, check_versions, log_event, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, log_status

INDEXES = range(100)


def add_latency(proxy, delay):
    """Delay each direction of the later connections of proxy by delay seconds."""

    def copy_stream(source, target, generation):
        chunks = queue.Queue()

        def send_chunks():
            try:
                while (chunk := chunks.get())[1]:
                    time.sleep(max(chunk[0] - time.monotonic(), 0))
                    target.sendall(chunk[1])
                target.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        threading.Thread(target=send_chunks, daemon=True).start()
        try:
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + delay, data))
        except OSError:
            pass
        chunks.put((0, b""))

    proxy.copy_stream = copy_stream


def run_scenario(round_trip="1.2"):
    pair = Pair(has_proxies=True)
    pair.create_volume(16 * MIB)
    pair.cut_link()
    pair.a.wait_degraded()
    pair.a.write_blocks("old", INDEXES)
    wait_until(lambda: pair.b.get_status()["state"] == "degraded", 10, "b learns of its exclusion")
    pair.b.witness_proxy.set_cut(True)
    pair.a.kill_process()
    force_promotion(pair.b)
    pair.b.write_blocks("current", INDEXES)
    time.sleep(2)
    pair.a.start_process()
    pair.a.wait_serving()
    add_latency(pair.b.witness_proxy, (0.02 if IS_CONTROL else float(round_trip)) / 2)
    handle, deadline = pair.b.open_export(), time.monotonic() + 25
    pair.b.witness_proxy.set_cut(False)
    try:
        while (submitted_at := time.monotonic()) < deadline:
            handle.pwrite(make_block("current", 0), 0)
            if time.monotonic() > submitted_at + 0.5:
                log_event(f"b held a write for {time.monotonic() - submitted_at:.1f} s")
            time.sleep(0.05)
    except nbd.Error as error:
        record_violation(f"a write on the promoted node failed: {error}")
    time.sleep(max(deadline - time.monotonic(), 0))
    log_event(f"swap attempts of b: {pair.b.read_log().count('swapping')}")
    log_status(pair.b)
    check_versions(wait_until(pair.find_primary, 12, "a node serves"), INDEXES, "current")


run_main(run_scenario)
