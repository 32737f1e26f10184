#!/usr/bin/python3
# a creates a thick volume while degraded, which does not fit on b. a dies, b is promoted, and a rejoins.
# The guests of b must not fail, and the operator must have a way out. With --control, the volume fits.
import time

import nbd

from counted_faults import rejoin_node, run_logged, run_until_success
from fault_directory import create_file_system_pair, describe_status
from pair_harness import BLOCK_SIZE, MIB, log_event, make_block, poll_until, record_violation, run_main


def run_scenario(*flags):
    pair = create_file_system_pair("tmpfs", [1024 * MIB, (1024 if "--control" in flags else 256) * MIB])
    pair.create_volume(128 * MIB, "other")
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.run_command("volume", "create", "vm", "--size", "400M")
    pair.a.kill_process()
    pair.b.start_process()
    run_until_success(pair.b, "promote", "--force", "--yes")
    pair.a.start_process()
    rejoin_node(pair.a)
    handle, failure_count = pair.b.open_export("other"), 0
    for index in range(1024):
        try:
            handle.pwrite(make_block("guest", index) * 16, index * 16 * BLOCK_SIZE)
        except nbd.Error:
            failure_count += 1
        time.sleep(0.02)
    if failure_count:
        record_violation(f"{failure_count} writes to another volume have failed")
    if not pair.is_in_sync():
        log_event(describe_status(pair.b))
        for node in pair.nodes:
            run_logged(node, "volume", "delete", "vm")
        if not poll_until(pair.is_in_sync, 35):
            record_violation("the pair stays degraded, and neither node can delete the volume")


run_main(run_scenario)
