#!/usr/bin/python3
"""The disk of the sole node a is replaced. a starts and reads the witness, and then b is forcibly promoted.

Expected: a is resynced without an operator, since it holds no data. --control starts a only after the promotion.
"""
import time

from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion


def run_scenario():
    pair = Pair()
    pair.create_volume(16 * MIB)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.stop_process()
    clear_run_directory(pair.a)
    pair.a.erase_store()
    if not IS_CONTROL:
        pair.a.start_process()
    pair.b.start_process()
    time.sleep(5)
    force_promotion(pair.b)
    if IS_CONTROL:
        time.sleep(5)  # The promotion must reach the witness before a reads it.
        pair.a.start_process()
    poll_until(pair.is_in_sync, 20)
    if not pair.is_in_sync() and "discard-local-writes" in pair.a.run_command("status", check=False).stdout:
        record_violation("the blank node waits for a rejoin")


run_main(run_scenario)
