#!/usr/bin/python3
"""Node b holds a part of its first copy when a loses that volume's image and metadata. b is promoted by force, and a rejoins.

Expected: b keeps the blocks that it has copied. With --control, a has lost its whole data directory.
"""
import glob
import os
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, make_block, poll_until, read_image_versions, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion

VOLUME_SIZE, COPIED_INDEX = 64 * MIB, 2048
INDEXES = range(0, VOLUME_SIZE // BLOCK_SIZE, 16)


def has_copied_block(path):
    if not os.path.exists(path):
        return False
    with open(path, "rb") as image:
        return os.pread(image.fileno(), BLOCK_SIZE, COPIED_INDEX * BLOCK_SIZE) == make_block("data", COPIED_INDEX)


def run_scenario():
    pair = Pair(has_proxies=True)
    a, b = pair.nodes

    def list_metadata_files():
        return set(glob.glob(f"{a.directory}/metadata/volumes/*"))

    pair.create_volume(4 * MIB, "first")
    b.stop_process()
    a.wait_degraded()
    earlier_files = list_metadata_files()
    paths = pair.create_volume(VOLUME_SIZE)
    a.write_blocks("data", range(INDEXES.stop))
    for node in pair.nodes:
        node.peer_proxy.should_cut = lambda: has_copied_block(paths[1])
    b.start_process()
    wait_until(lambda: a.peer_proxy.is_cut or b.peer_proxy.is_cut, 60, "a partial copy")
    time.sleep(0.3)
    a.kill_process()
    time.sleep(1)
    b.stop_process()
    for node in pair.nodes:
        node.peer_proxy.should_cut = lambda: False
    pair.cut_link(False)
    copied_count = read_image_versions(paths[1], INDEXES)["data"]
    clear_run_directory(a)
    for path in list_metadata_files() - earlier_files | {paths[0]}:
        os.remove(path)
    if IS_CONTROL:
        a.erase_store()
    b.start_process()
    force_promotion(b)
    a.start_process()

    def is_rejoined():
        return pair.is_in_sync() or a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0

    wait_until(is_rejoined, 60, "a rejoins")
    pair.wait_in_sync()
    if poll_until(lambda: read_image_versions(paths[1], INDEXES).get("data", 0) < copied_count, 5):
        record_violation(f"the blank image has replaced {copied_count} sampled blocks of the promoted node")


run_main(run_scenario)
