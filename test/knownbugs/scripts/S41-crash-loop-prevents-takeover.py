#!/usr/bin/python3
"""The primary's daemon crashes at each start, as soon as it has linked its volumes, and is started again after 0.1 s, as by its unit.

Expected (M8): the secondary takes over. --control kills each process earlier, before it can connect to its peer.
"""
import time

from pair_harness import MIB, Pair, log_event, record_violation, run_main

OBSERVATION_SECONDS = 40


def run_scenario(option=None):
    pair = Pair()
    pair.create_volume(16 * MIB)
    pair.a.kill_process()
    deadline, start_count, pid_path = time.monotonic() + OBSERVATION_SECONDS, 0, f"{pair.a.directory}/node.pid"
    while time.monotonic() < deadline:
        time.sleep(0.1)
        if pair.b.get_status()["role"] == "primary":
            return log_event(f"b has taken over after {start_count} starts")
        link_count, start_deadline = pair.a.read_log().count("resync started"), time.monotonic() + 2
        pair.a.start_process()
        start_count += 1
        while time.monotonic() < start_deadline:
            if (
                int(open(pid_path).read()) == pair.a.process.pid
                if option == "--control"
                else pair.a.read_log().count("resync started") > link_count
            ):
                break
            time.sleep(0.0005)
        pair.a.kill_process(is_logged=False)
    record_violation(f"b has not taken over after {start_count} crashes in {OBSERVATION_SECONDS} s")


run_main(run_scenario)
