#!/usr/bin/python3
"""A VM boots on a, writes once and ends. After a switchover it boots on b, writes once and is saved. The role returns to a.

Expected: the restore on a is admitted. --control writes twice on b, so that the queue positions differ.
"""
from pair_harness import Pair, record_violation, run_main
from rejoin_guest_steps import is_restore_refused, quit_guest, start_guest, write_name
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = Pair(settings={"peer_timeout": "2s", "takeover_timeout": "12s"})
    pair.create_volume("16M")
    save_path = f"{pair.directory}/state"
    quit_guest(write_name(start_guest(pair, pair.a), "first"))
    pair.a.run_command("switchover")
    guest = write_name(start_guest(pair, pair.wait_in_sync()), "second")
    if IS_CONTROL:
        write_name(guest, "third")
    guest.save_state(save_path)
    pair.b.run_command("switchover")
    primary = pair.wait_in_sync()
    if is_restore_refused(pair, primary, save_path):
        record_violation("a save after which nothing has written the volume is refused")


run_main(run_scenario)
