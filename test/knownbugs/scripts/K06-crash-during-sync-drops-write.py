#!/usr/bin/python3
"""An unflushed write is acknowledged. The daemon of a crashes during the image's sync, and damage returns a's copy to the previous version.
Only b loses power, and its disk drops the write.

Expected (limit 2): the read returns the write or fails, since only one node has lost its cache. --control starts no sync before the crash.
"""
import signal
import time

import nbd

from fault_directory import SYNC, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, write_file_blocks


def run_scenario():
    pair, index = create_fault_pair(), 100
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.signal_nodes(signal.SIGTERM)
    pair.start_nodes()
    handle = pair.wait_in_sync().open_export()
    handle.pwrite(make_block("old", 0), 0, nbd.CMD_FLAG_FUA)
    for node in pair.nodes:
        node.disk.set_rule(0, SYNC, "vm.img", delay_ms=-1)
    handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    if not IS_CONTROL:
        handle.aio_flush()
        wait_until(lambda: all(node.disk.get_hit_count() for node in pair.nodes), 10, "both nodes sync their images")
    time.sleep(0.1)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in pair.nodes:
            node.process.send_signal(signal_number)
    for node in pair.nodes:
        node.disk.clear_rules()
        node.process.wait(30)
    clear_run_directory(pair.b)
    for path in paths:
        write_file_blocks(path, "old", [index])
    pair.start_nodes()
    versions = pair.wait_in_sync().read_versions([index])
    pair.log_outcome(paths, [index])
    if "old" in versions:
        record_violation(f"an acknowledged write was undone although only b lost power: {versions}")


run_main(run_scenario)
