#!/usr/bin/python3
"""Node b holds a part of its first copy when a loses that volume's metadata, and its image is restored from a backup.
b is promoted by force, and a rejoins.

Expected: b keeps the blocks that it has copied. With --control, a keeps its current image.
"""
import glob
import os
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, make_block, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, write_file_blocks

VOLUME_SIZE, COPIED_INDEX = 64 * MIB, 2048
INDEXES = range(VOLUME_SIZE // BLOCK_SIZE)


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
    a.write_blocks("old", INDEXES)
    a.write_blocks("data", INDEXES)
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
    clear_run_directory(a)
    for path in list_metadata_files() - earlier_files:
        os.remove(path)
    if not IS_CONTROL:
        write_file_blocks(paths[0], "old", INDEXES)
    b.start_process()
    force_promotion(b)
    a.start_process()

    def is_rejoined():
        return pair.is_in_sync() or a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0

    wait_until(is_rejoined, 60, "a rejoins")
    pair.wait_in_sync()
    versions = b.read_versions([0, COPIED_INDEX])
    if "old" in versions:
        record_violation(f"the older image has replaced the copied blocks of the promoted node, which serves {versions}")
    elif set(versions) != {"data"}:
        raise RuntimeError(f"expected version data or old, got {versions}")


run_main(run_scenario)
