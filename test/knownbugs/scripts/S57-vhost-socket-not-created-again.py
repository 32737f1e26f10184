#!/usr/bin/python3
"""The secondary has no free file descriptor at the moment of its takeover. The shortage ends 2 s later.

The volume's vhost-user socket must then appear. --control leaves the descriptor limit unchanged.
Exit status: 1 = the bug shows, 0 = it does not, 2 = set-up error.
"""
import os
import resource
import time

from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from stress_harness import describe_status

SOCKET_TIMEOUT = 40


def run_scenario(*arguments):
    pair = Pair()
    pair.create_volume(16 * MIB)
    time.sleep(2)
    limits = resource.prlimit(pair.b.process.pid, resource.RLIMIT_NOFILE)
    if "--control" not in arguments:
        resource.prlimit(pair.b.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    pair.a.kill_process()
    wait_until(lambda: "this node serves as the primary" in pair.b.read_log(), 20, "b takes over")
    time.sleep(2)
    resource.prlimit(pair.b.process.pid, resource.RLIMIT_NOFILE, limits)
    pair.a.start_process()
    pair.wait_in_sync()
    if not poll_until(lambda: os.path.exists(f"{pair.b.directory}/vhost/vm.sock"), SOCKET_TIMEOUT):
        record_violation(f"vhost/vm.sock is missing {SOCKET_TIMEOUT} s after the shortage ended: {describe_status(pair.b)}")


run_main(run_scenario)
