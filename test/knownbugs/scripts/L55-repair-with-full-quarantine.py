#!/usr/bin/python3
"""Node a serves alone, and acknowledges 264 MiB of flushed writes. Its metadata and the witness are then restored to before that.

Expected: each of those blocks stays in a's image, or is in a quarantine. --control writes 16 MiB, which the quarantine can keep.
"""
import os

from lost_blocks import count_lost_blocks
from pair_harness import BLOCK_SIZE, MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status, run_shell


def restore_in_place(source_directory, target_directory):
    """Restore the files' contents and keep their inodes, as a block-level restore does."""
    for root, _, names in os.walk(target_directory):
        for name in names:
            if not os.path.exists(os.path.join(source_directory, os.path.relpath(root, target_directory), name)):
                os.remove(os.path.join(root, name))
    run_shell(f"cp -r --sparse=always {source_directory}/. {target_directory}/")


def run_scenario():
    pair, indexes = Pair(), range((16 if IS_CONTROL else 264) * MIB // BLOCK_SIZE)
    image_paths = pair.create_volume(288 * MIB)
    pair.a.write_blocks("old", range(1024))
    for node in pair.nodes:
        node.process.terminate()
    for node in pair.nodes:
        node.process.wait(60)
    pair.witness.stop_process()
    restored_paths = [f"{pair.a.directory}/metadata", f"{pair.witness.directory}/etcd"]
    run_shell(f"cp -a {' '.join(restored_paths)} {pair.directory}/")
    pair.witness.start_process()
    pair.a.start_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.stop_process()
    pair.witness.stop_process()
    for path in restored_paths:
        restore_in_place(f"{pair.directory}/{os.path.basename(path)}", path)
    clear_run_directory(*pair.nodes)
    pair.witness.start_process()
    pair.start_nodes()
    poll_until(pair.is_in_sync, 60)
    if primary := pair.find_primary():
        primary.run_command("verify", "run", check=False, timeout=180)
    log_status(pair.a)
    for node in pair.nodes:
        node.kill_process()
    if lost_count := count_lost_blocks(pair, image_paths, "new", indexes):
        record_violation(f"{lost_count} of {len(indexes)} flushed blocks are in no image and no quarantine")


run_main(run_scenario)
