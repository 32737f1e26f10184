#!/usr/bin/python3
"""A sole node acknowledges a small write from its log, and crashes during the write-back, which tears the block.
It loses both state files of the volume, and is forcibly promoted.

Expected: the intact payload in the log is served. --control keeps the state files.
"""
import os

import nbd

from fault_directory import WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, log_event, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, list_surviving_indexes


def run_scenario():
    pair, index = create_fault_pair(), 100
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    pair.b.stop_process()
    pair.a.wait_degraded()
    handle = pair.a.open_export()
    handle.pwrite(make_block("old", 0), 0, nbd.CMD_FLAG_FUA)
    pair.a.disk.set_rule(0, WRITE, "vm.img", start=index * BLOCK_SIZE, end=(index + 1) * BLOCK_SIZE, delay_ms=-1)
    handle.pwrite(make_block("new", index), index * BLOCK_SIZE)
    wait_until(pair.a.disk.get_hit_count, 10, "the write-back starts")
    pair.a.process.kill()
    pair.a.disk.clear_rules()
    pair.a.process.wait(30)
    with open(paths[0], "r+b") as image:
        os.pwrite(image.fileno(), make_block("new", index)[:2048] + make_block("old", index)[2048:], index * BLOCK_SIZE)
    for kind in () if IS_CONTROL else ("state", "state.mirror"):
        os.remove(pair.a.get_metadata_path(kind))
    pair.a.start_process()
    wait_until(pair.a.get_status, 15, "a answers")
    if not IS_CONTROL:
        pair.a.run_command("promote", "--force", "--yes")
    pair.a.wait_serving()
    versions = pair.a.read_versions([index])
    log_event(f"reports={pair.a.list_reports()} quarantined={list_surviving_indexes(pair, [], 'new', [index])}")
    if versions != {"new": 1}:
        record_violation(f"expected the intact payload of version new, got {versions}")


run_main(run_scenario)
