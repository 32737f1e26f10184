#!/usr/bin/python3
"""b holds a part of its first copy (version `old`). a flushes version `new` alone, stops, and loses metadata/volumes and its image's last block.
b is promoted by force. When a rejoins, reads of 1 MiB of its image fail for 30 s.

Expected: `new` remains in an image or a quarantine. --control omits the read errors.
"""
import os
import shutil
import time

from fault_directory import READ, FaultDirectory, move_data_directory, start_pair
from pair_harness import BLOCK_SIZE, MIB, Pair, log_event, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, list_surviving_indexes

VOLUME_SIZE, COPIED_SIZE, ERROR_SECONDS = 64 * MIB, 16 * MIB, 30
BLOCKS, INDEXES = range(VOLUME_SIZE // BLOCK_SIZE), range(512, 768)


def copy_partially(pair, path):
    for node in pair.nodes:
        node.peer_proxy.should_cut = lambda: os.path.exists(path) and os.stat(path).st_blocks * 512 > COPIED_SIZE
    pair.b.start_process()
    wait_until(lambda: any(node.peer_proxy.is_cut for node in pair.nodes), 90, "a partial copy")
    time.sleep(1)
    pair.b.stop_process()
    for node in pair.nodes:
        node.peer_proxy.should_cut = lambda: False
    pair.cut_link(False)
    pair.a.wait_degraded()


def run_scenario():
    pair = Pair(has_proxies=True, is_started=False)
    a, b = pair.nodes
    a.disk = FaultDirectory(pair.directory, "a")
    move_data_directory(a, a.disk.path)
    start_pair(pair)
    pair.create_volume(4 * MIB, "first")
    b.stop_process()
    a.wait_degraded()
    paths = pair.create_volume(VOLUME_SIZE)
    a.write_blocks("old", BLOCKS)
    copy_partially(pair, paths[1])
    a.write_blocks("new", BLOCKS)
    a.stop_process()
    clear_run_directory(a)
    shutil.rmtree(f"{a.data_directory}/metadata/volumes")
    os.truncate(paths[0], VOLUME_SIZE - BLOCK_SIZE)
    b.start_process()
    time.sleep(10)
    force_promotion(b)
    a.start_process()
    wait_until(lambda: a.get_status().get("replica") == "diverged", 30, "a is diverged")
    if not IS_CONTROL:
        a.disk.set_rule(0, READ, "vm.img", start=INDEXES.start * BLOCK_SIZE, end=INDEXES.stop * BLOCK_SIZE, heals_on_write=True)
    a.run_command("rejoin", "--discard-local-writes", "--yes")
    if not IS_CONTROL:
        wait_until(a.disk.get_hit_count, 30, "a failed read")
        time.sleep(ERROR_SECONDS)
        a.disk.clear_rules()
    poll_until(lambda: b.get_status().get("state") == "in-sync", 60)
    b.read_versions(INDEXES)
    _, reports = pair.log_outcome(paths, INDEXES)
    log_event(f"reports={reports}")
    kept_count = len(list_surviving_indexes(pair, paths, "new", INDEXES) & set(INDEXES))
    if kept_count < len(INDEXES):
        record_violation(f"{len(INDEXES) - kept_count} of {len(INDEXES)} flushed blocks of `new` are in no image and no quarantine")


run_main(run_scenario)
