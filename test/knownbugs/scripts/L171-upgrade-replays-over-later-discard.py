#!/usr/bin/python3
"""A sole node of 0.3.0 has its metadata backed up with a pending payload. A flushed discard replaces the block.
The metadata is restored, and the node reboots into the current release.

Expected: the image keeps the zeros. --control takes the backup after the payload's write-back.
"""
import signal
import time

from pair_harness import BLOCK_SIZE, Pair, make_block, read_image_versions, record_violation, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, restore_in_place, run_shell


def run_scenario():
    select_release("0.3.0")
    pair, indexes = Pair(), range(100, 104)
    node, paths = pair.a, pair.create_volume("100G")
    pair.b.stop_process()
    node.wait_degraded()
    handle = node.open_export()
    for index in indexes:
        handle.pwrite(make_block("earlier", index), index * BLOCK_SIZE)
    time.sleep(1 if IS_CONTROL else 0)
    node.process.send_signal(signal.SIGSTOP)
    run_shell(f"cp -a {node.directory}/metadata {pair.directory}/backup")
    node.process.send_signal(signal.SIGCONT)
    handle.trim(len(indexes) * BLOCK_SIZE, indexes.start * BLOCK_SIZE)
    handle.flush()
    time.sleep(4)
    node.kill_process()
    restore_in_place(f"{pair.directory}/backup", f"{node.directory}/metadata")
    clear_run_directory(node)
    select_release()
    node.start_process()
    wait_until(node.get_status, 30, "a answers")
    time.sleep(4)
    force_promotion(node)
    if set(versions := read_image_versions(paths[0], indexes)) != {"zeros"}:
        record_violation(f"expected zeros in the image, got {versions}")


run_main(run_scenario)
