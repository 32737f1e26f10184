#!/usr/bin/python3
"""A sole node of 0.3.0 rewrites blocks that end with their own CRC32C, as ext4's metadata does. It boots with the current release
while volumes/ is not mounted, and its peer returns. The operator then mounts the right disk, and reboots.

Expected: the intact blocks are served. --control writes blocks whose versions have different CRC32Cs.
"""
import os
import shutil
import time

import nbd

from pair_harness import BLOCK_SIZE, MIB, Pair, make_block, poll_until, record_violation, run_main, wait_until
from releases import compute_crc32c_remainder, select_release
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status

INDEX = 50


def make_content(version):
    """Return a block of version. Unless IS_CONTROL is set, the blocks of all versions have the same CRC32C."""
    content = make_block(version, INDEX)[:-4]
    return content + (bytes(4) if IS_CONTROL else compute_crc32c_remainder(content))


def write_content(node, version):
    handle = node.open_export()
    handle.pwrite(make_content(version), INDEX * BLOCK_SIZE)
    handle.flush()
    handle.shutdown()


def read_content(node):
    try:
        return bytes(node.open_export().pread(BLOCK_SIZE, INDEX * BLOCK_SIZE))
    except nbd.Error as error:
        return error.errno


def run_scenario():
    select_release("0.3.0")
    pair = Pair()
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(2000))
    write_content(pair.a, "old")
    time.sleep(7)
    pair.b.stop_process()
    pair.a.wait_degraded()
    write_content(pair.a, "new")
    select_release()
    pair.witness.stop_process()
    pair.witness.start_process()
    time.sleep(5)
    pair.a.stop_process()
    clear_run_directory(*pair.nodes)
    volume_directory = f"{pair.a.directory}/volumes"
    os.rename(volume_directory, volume_directory + ".unmounted")
    pair.start_nodes()
    wait_until(lambda: pair.a.get_status().get("state") == "in-sync", 40, "a is in sync")
    pair.a.stop_process()
    clear_run_directory(pair.a)
    shutil.rmtree(volume_directory)
    os.rename(volume_directory + ".unmounted", volume_directory)
    pair.a.run_command("volume", "accept-image", pair.a.get_image_path("vm"))
    pair.a.start_process()
    primary = pair.wait_in_sync()
    if not poll_until(lambda: read_content(primary) == make_content("new"), 10):
        record_violation(f"expected the intact version new, got {read_content(primary)[:8]}")
    log_status(primary)


run_main(run_scenario)
