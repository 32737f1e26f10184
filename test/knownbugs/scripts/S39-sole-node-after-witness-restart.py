#!/usr/bin/python3
"""The pair is degraded, and the one-member witness restarts with its data intact. The argument selects the rest.

slow:   the witness is away for 11 s.    daemon: the sole node's daemon restarts while the witness is away for 1 s.
Expected: the sole node serves again within 30 s. --control pauses the witness instead of restarting it.
"""
import signal
import time

from pair_harness import MIB, Pair, check_versions, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, log_status


def run_scenario(variant="slow"):
    pair, indexes = Pair(), range(100)
    pair.create_volume(16 * MIB)
    pair.b.kill_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.witness.process.send_signal(signal.SIGSTOP) if IS_CONTROL else pair.witness.stop_process()
    if variant == "daemon":
        pair.a.kill_process()
        pair.a.start_process()
    time.sleep(11 if variant == "slow" else 1)
    pair.witness.process.send_signal(signal.SIGCONT) if IS_CONTROL else pair.witness.start_process()
    if poll_until(lambda: pair.a.get_status().get("serving"), 30):
        return check_versions(pair.a, indexes, "new")
    log_status(pair.a)
    record_violation("the only node with the data does not serve 30 s after the witness has returned")


run_main(run_scenario)
