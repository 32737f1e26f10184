#!/usr/bin/python3
"""Usage: [--control]

B is promoted by force by mistake. A VM writes there and is saved. The operator stops B, promotes A, and rejoins B, which discards those
writes. The save is restored on A.
Expected (C1, docs/vhost-user.md): it is refused, since the rejoin has changed the volume under it. --control writes once on A before the
restore.
"""
import time

from pair_harness import Pair, log_event, record_violation, run_main, wait_until
from rejoin_guest_steps import is_restore_refused, quit_guest, start_guest, write_name
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion


def run_scenario():
    pair = Pair()
    pair.create_volume("16M")
    save_path = f"{pair.directory}/state"
    pair.b.stop_process()
    pair.a.wait_degraded()
    quit_guest(write_name(start_guest(pair, pair.a), "kept"))
    pair.a.stop_process()
    clear_run_directory(pair.a)
    pair.b.start_process()
    time.sleep(3)
    force_promotion(pair.b)
    write_name(write_name(start_guest(pair, pair.b), "discarded"), "discarded-too").save_state(save_path)
    pair.b.stop_process()
    pair.a.start_process()
    time.sleep(3)
    force_promotion(pair.a)
    time.sleep(3)
    pair.b.start_process()
    wait_until(lambda: pair.b.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0, 30, "b rejoins")
    assert pair.wait_in_sync(60) is pair.a
    if IS_CONTROL:
        pair.a.write_blocks("control", [1])
    log_event(f"block 0: {open(pair.a.get_image_path(), 'rb').read(7)}")
    if not is_restore_refused(pair, pair.a, save_path):
        record_violation("a save of the discarded branch was admitted")


run_main(run_scenario)
