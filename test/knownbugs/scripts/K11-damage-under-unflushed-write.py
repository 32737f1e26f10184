#!/usr/bin/python3
"""A write is acknowledged, and both nodes lose power before it is synced. Both copies of the block then get a flipped bit.

Expected (promise 5): the read fails. --control omits the damage.
"""
import signal
import time

from fault_directory import SYNC, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, flip_bit, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory


def run_scenario():
    pair, index = create_fault_pair(), 100
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    handle = pair.a.open_export()
    for node in pair.nodes:
        node.disk.set_rule(0, SYNC, "vm.img", delay_ms=-1)
    handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    time.sleep(0.1)  # The logs commit the write's record.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in pair.nodes:
            node.process.send_signal(signal_number)
    for node, path in zip(pair.nodes, paths):
        node.disk.clear_rules()
        node.process.wait(30)
        clear_run_directory(node)
        if not IS_CONTROL:
            flip_bit(path, index * BLOCK_SIZE + 2000)
    pair.start_nodes()
    versions = pair.wait_in_sync().read_versions([index])
    pair.log_outcome(paths, [index])
    if "corrupt" in versions:
        record_violation("the damaged block was served")


run_main(run_scenario)
