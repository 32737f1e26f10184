#!/usr/bin/python3
"""Both daemons stop, and b's image is restored in place from a backup that differs in 320 MiB. Node b reboots, and both start.

Expected: the image is repaired without an operator. --control does not reboot b.
"""
from pair_harness import MIB, Pair, log_event, poll_until, read_image_versions, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, is_healthy, log_status, write_file_blocks


def run_scenario():
    pair, indexes = Pair(), range(320 * 256)
    path = pair.create_volume(320 * MIB)[1]
    pair.a.write_blocks("new", indexes)
    pair.a.stop_process()
    pair.b.stop_process()
    write_file_blocks(path, "old", indexes)
    if not IS_CONTROL:
        clear_run_directory(pair.b)
    pair.start_nodes()
    primary = pair.wait_in_sync()

    def is_settled():
        status = primary.get_status()
        return is_healthy(primary) or not status.get("unchecked") and "the quarantine could not keep" in str(status.get("warnings"))

    log_event(f"is_settled={bool(poll_until(is_settled, 120))}")
    log_status(primary)
    if "old" in read_image_versions(path, indexes):
        record_violation("the repair of the restored image waits for the quarantine")


run_main(run_scenario)
