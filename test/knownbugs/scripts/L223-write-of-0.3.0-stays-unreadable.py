#!/usr/bin/python3
"""A sole node of 0.3.0 acknowledges a 128 KiB write, and loses power before its log has the result. The pair is upgraded.
One block of the write is unreadable during the resync. Node a then dies, b takes over, and a returns with a readable, intact copy.

Expected: the read returns the acknowledged write. --control uses the current release from the start.
"""
import threading
import time

from fault_directory import READ, WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, check_versions, make_block, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL, clear_run_directory

INDEXES = range(1000, 1032)
START, END = INDEXES.start * BLOCK_SIZE, INDEXES.stop * BLOCK_SIZE


def run_scenario():
    select_release(None if IS_CONTROL else "0.3.0")
    pair = create_fault_pair()
    a, b = pair.nodes
    pair.create_volume("8M")
    a.write_blocks("old", range(2048))
    b.stop_process()
    a.wait_degraded()
    export = a.open_export()
    # The metadata writes that start after the image's write never reach the disk.
    a.disk.set_rule(0, WRITE, "vm.img", START, END, error=0, delay_ms=1500)
    threading.Thread(target=lambda: (wait_until(a.disk.get_hit_count, 30, "the image's write"), hang_metadata_writes(a))).start()
    export.pwrite(b"".join(make_block("new", index) for index in INDEXES), START)
    a.process.kill()
    time.sleep(0.1)
    a.disk.clear_rules()
    a.process.wait()
    clear_run_directory(a)
    select_release()
    a.disk.set_rule(2, READ, "vm.img", START, START + BLOCK_SIZE, heals_on_write=True)
    pair.start_nodes()
    wait_until(lambda: a.get_status().get("would_take_over"), 60, "the pair is in sync")
    time.sleep(2)
    a.kill_process()
    b.wait_serving()
    b.read_versions(INDEXES[:1])
    a.disk.clear_rules()
    a.start_process()
    wait_until(lambda: b.get_status().get("state") == "in-sync", 60, "a has returned")
    check_versions(b, INDEXES, "new")


def hang_metadata_writes(node):
    node.disk.set_rule(1, WRITE, "metadata/", delay_ms=-1)


run_main(run_scenario)
