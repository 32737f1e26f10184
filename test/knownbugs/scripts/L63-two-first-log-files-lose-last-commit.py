#!/usr/bin/python3
"""A flush is acknowledged, and both nodes lose power 50 ms later. On a, the first file of the volume's log and the first file of the
group log lose their last commits. Node b returns restored to before the write (argument "restored"), or empty ("empty").

Expected (promise 2): the read returns the flushed write or fails. --control leaves a's group log intact.
"""
import os
import time

from pair_harness import (
    BLOCK_SIZE,
    MIB,
    Pair,
    copy_file,
    log_event,
    make_block,
    poll_until,
    read_image_versions,
    record_violation,
    run_main,
    wait_until,
)
from scenario_helpers import IS_CONTROL, cut_power, list_surviving_indexes, log_status, restore_in_place, run_shell


def run_scenario(peer_state="restored"):
    pair, indexes = Pair(), range(100, 108)
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(1000))
    time.sleep(2)
    handle = pair.a.open_export()
    superblock_path = pair.a.get_metadata_path("superblock")
    changed_at = os.stat(superblock_path).st_mtime_ns
    wait_until(lambda: os.stat(superblock_path).st_mtime_ns != changed_at, 10, "a stores its superblock")
    time.sleep(0.1)  # The next checkpoint follows after 500 ms at the earliest.
    stale_paths = [pair.a.get_metadata_path("log")] + ([] if IS_CONTROL else [f"{pair.a.directory}/metadata/group-log"])
    for number, path in enumerate(stale_paths):
        copy_file(path, f"{pair.directory}/stale{number}")
    run_shell(f"mkdir {pair.directory}/backup && cp -a {pair.b.directory}/metadata {pair.b.directory}/volumes {pair.directory}/backup")
    handle.pwrite(b"".join(make_block("new", index) for index in indexes), indexes.start * BLOCK_SIZE)
    handle.flush()
    time.sleep(0.05)
    cut_power(pair)
    for number, path in enumerate(stale_paths):
        copy_file(f"{pair.directory}/stale{number}", path)
    if peer_state == "empty":
        pair.b.erase_store()
    else:
        for name in ("metadata", "volumes"):
            restore_in_place(f"{pair.directory}/backup/{name}", f"{pair.b.directory}/{name}")
    log_event(f"image a={read_image_versions(paths[0], indexes)}")
    pair.start_nodes()
    if not (primary := poll_until(pair.find_primary, 20)):
        return log_status(pair.a)
    time.sleep(2)
    versions = primary.read_versions(indexes)
    log_status(primary)
    log_event(f"flushed blocks in an image or a quarantine: {len(list_surviving_indexes(pair, paths, 'new', indexes))}")
    if set(versions) - {"new", "EIO"}:
        record_violation(f"expected version new or EIO, got {versions}")


run_main(run_scenario)
