#!/usr/bin/python3
"""A node that serves alone loses its link to the witness, and a block-level snapshot is taken of it. Under its remaining lease it acknowledges
flushed writes. It is then restored from the snapshot, reboots, and reaches the witness again.

Expected: the flushed writes are served, or their loss is reported, or the node does not serve. --control omits the restore.
"""
import signal
import time

from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status, restore_in_place


def run_scenario():
    pair, indexes = Pair(has_proxies=True), range(100)
    pair.create_volume(16 * MIB)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("old", indexes)
    time.sleep(2)
    pair.a.witness_proxy.set_cut(True)
    time.sleep(1.5)
    pair.a.process.send_signal(signal.SIGSTOP)
    pair.a.copy_store(f"{pair.directory}/snapshot")
    pair.a.process.send_signal(signal.SIGCONT)
    pair.a.write_blocks("new", indexes)
    pair.a.kill_process()
    pair.a.witness_proxy.set_cut(False)
    for name in () if IS_CONTROL else ("metadata", "volumes"):
        restore_in_place(f"{pair.directory}/snapshot/{name}", f"{pair.a.directory}/{name}")
    clear_run_directory(pair.a)
    pair.a.start_process()
    if not poll_until(pair.find_primary, 30):
        return log_status(pair.a)
    versions = pair.a.read_versions(indexes)
    log_status(pair.a)
    if set(versions) - {"new", "EIO"} and not pair.a.list_reports():
        record_violation(f"flushed writes were lost without a report: {versions}")


run_main(run_scenario)
