#!/usr/bin/python3
"""The witness answers both nodes correctly, but each reply takes 3.5 s. The primary's daemon gets SIGTERM, and is started again at once.

Expected (M8): it stays the primary. --control leaves out the delay. Usage: SCRIPT [--control | ROUND_TRIP_SECONDS]
"""
import queue
import random
import socket
import threading
import time

from pair_harness import MIB, Pair, Proxy, log_event, record_violation, run_main, wait_until

RESTART_COUNT = 6


class DelayProxy(Proxy):
    round_trip_seconds = 0

    def copy_stream(self, source, target, generation):
        chunks = queue.Queue()
        threading.Thread(target=self.send_chunks, args=(chunks, target), daemon=True).start()
        try:
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + DelayProxy.round_trip_seconds / 2, data))
        except OSError:
            pass
        chunks.put((0, b""))

    def send_chunks(self, chunks, target):
        try:
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def run_scenario(option="3.5"):
    pair = Pair(is_started=False)
    for node in pair.nodes:
        node.set_setting("witness.endpoints", [DelayProxy(node.get_setting("witness.endpoints")).address])
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    pair.create_volume(16 * MIB)
    DelayProxy.round_trip_seconds = 0 if option == "--control" else float(option)
    time.sleep(10)
    for index in range(RESTART_COUNT):
        pair.wait_in_sync(60)
        time.sleep(random.uniform(0, 5))
        started_at = time.monotonic()
        pair.a.stop_process()
        stop_seconds = time.monotonic() - started_at
        pair.a.start_process()
        primary = wait_until(pair.find_primary, 40, "a node serves")
        log_event(f"the stop took {stop_seconds:.1f} s; {primary.name} serves after {time.monotonic() - started_at:.1f} s")
        if primary is not pair.a:
            return record_violation(f"restart {index + 1} of the primary's daemon caused a failover")


run_main(run_scenario)
