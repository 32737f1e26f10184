#!/usr/bin/python3
# "Remove a customer" while b is down: the volume is deleted, and its named files are then removed on both servers.
# b must start, learn of the deletion, and rejoin. With --control, the files stay until b has rejoined.
import os

from counted_faults import run_logged
from pair_harness import MIB, Pair, poll_until, record_violation, run_main


def run_scenario(*flags):
    pair = Pair()
    pair.create_volume(4 * MIB, "other")
    paths = pair.create_volume(4 * MIB, is_named=True)
    pair.b.stop_process()
    pair.a.wait_degraded()
    run_logged(pair.a, "volume", "delete", "vm")
    for path in [] if "--control" in flags else paths:
        os.remove(path)
    for _ in range(3):
        pair.b.start_process()
        poll_until(lambda: not pair.b.is_running() or pair.is_in_sync(), 20)
        if pair.b.is_running():
            return pair.wait_in_sync()
    record_violation(f"b exits at each start: {pair.b.read_log().splitlines()[-1]}")
    run_logged(pair.b, "volume", "delete", "vm")
    run_logged(pair.b, "volume", "accept-image", paths[1])


run_main(run_scenario)
