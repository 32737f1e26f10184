#!/usr/bin/python3
"""Node b loses power while it receives its first copy of a volume. The unfinished writes of that resync are reported as damage of its disk.

Usage: reboot-during-first-copy-reported-as-damage.py [--control] [adopt | create | rebuild]
adopt:   a has adopted the volume alone, and b's file has earlier content.
create:  a has created and written the volume alone.
rebuild: b returns with an empty data directory.
Each write to b's image takes 30 ms, so some are in flight. With --control only b's daemon crashes.
"""
import os
import shutil
import time

from fault_directory import WRITE, create_fault_pair, wait_healthy
from pair_harness import BLOCK_SIZE, log_event, make_block, read_image_versions, record_violation, run_main, wait_until

BLOCK_COUNT = 4096


def run_scenario(*arguments):
    pair = create_fault_pair()
    a, b = pair.nodes
    is_adopted = "create" not in arguments and "rebuild" not in arguments
    file_name = "disk.raw" if is_adopted else "volumes/vm.img"
    backing_paths = [f"{node.disk.backing_path}/{file_name}" for node in pair.nodes]
    b.stop_process()
    a.wait_degraded()
    if is_adopted:
        for path, version in zip(backing_paths, ("guest", "earlier")):
            with open(path, "wb") as image:
                image.writelines(make_block(version, index) for index in range(BLOCK_COUNT))
        a.run_command("volume", "adopt", "vm", "--path-a", f"{a.disk.path}/{file_name}", "--path-b", f"{b.disk.path}/{file_name}")
    else:
        pair.create_volume(BLOCK_COUNT * BLOCK_SIZE)
        a.write_blocks("guest", range(BLOCK_COUNT))
    if "rebuild" in arguments:
        b.start_process()
        wait_healthy(pair)
        b.stop_process()
        a.wait_degraded()
        b.erase_store()
    b.disk.set_rule(0, WRITE, file_name, error=0, delay_ms=30)
    b.start_process()
    wait_until(
        lambda: os.path.exists(backing_paths[1]) and "guest" in read_image_versions(backing_paths[1], range(256, 1024, 32)),
        20,
        "the copy has begun",
    )
    b.kill_process()
    b.disk.clear_rules()
    if "--control" not in arguments:
        shutil.rmtree(f"{b.directory}/volatile")
    time.sleep(0.3)
    b.start_process()
    pair.wait_in_sync()
    time.sleep(1.5)
    reports = a.list_reports()
    log_event(f"quarantine bytes={a.count_quarantine_bytes()} warnings={a.get_status()['warnings']}")
    if reports:
        record_violation(f"{sum(report[2] for report in reports)} blocks are reported, although no disk was damaged: {reports[:3]}")


run_main(run_scenario)
