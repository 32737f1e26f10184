#!/usr/bin/python3
"""One of two named images cannot be opened. The argument selects the case.

secondary: b restarts without it.    outage: both nodes lose power, and b returns without it.    primary: a crashes under load, and returns without it.
Expected: the other volume is served, and has two copies within 25 s. --control leaves the image in place.
"""
import os
import subprocess
import time

from pair_harness import MIB, Pair, cleanup_actions, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, log_status


def run_scenario(case="secondary"):
    pair = Pair()
    pair.create_volume(16 * MIB, "healthy")
    paths = pair.create_volume(16 * MIB, "broken", is_named=True)
    pair.a.write_blocks("new", range(100), "healthy")
    node, path = (pair.a, paths[0]) if case == "primary" else (pair.b, paths[1])
    load = subprocess.Popen(
        [
            "fio",
            "--name=load",
            "--thread",
            "--ioengine=nbd",
            f"--uri=nbd+unix:///broken?socket={pair.a.directory}/nbd.sock",
            "--rw=randwrite",
            "--size=16M",
            "--iodepth=16",
            "--time_based",
            "--runtime=10",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    cleanup_actions.append(load.kill)
    time.sleep(2)
    cut_power(pair) if case == "outage" else node.kill_process() if case == "primary" else node.stop_process()
    if not IS_CONTROL:
        os.rename(path, f"{path}.absent")
    pair.start_nodes() if case == "outage" else node.start_process()
    is_in_sync = poll_until(lambda: pair.a.get_status().get("state") == pair.b.get_status().get("state") == "in-sync", 25)
    for node in pair.nodes:
        log_status(node)
    if not pair.find_primary():
        record_violation("no node serves the volume whose images are both intact")
    elif not is_in_sync:
        record_violation("the volume whose images are both intact cannot fail over")


run_main(run_scenario)
