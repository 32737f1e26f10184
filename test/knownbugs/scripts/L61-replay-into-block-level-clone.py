#!/usr/bin/python3
"""A sole node crashes with acknowledged writes in its group log. It starts once on a block-level clone of its image, and then on the original.

Expected: it refuses the original, or serves the writes. With --control, the clone is another file, and so has another identity.
"""
import os

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, copy_file, make_block, read_image_versions, run_main
from scenario_helpers import IS_CONTROL, run_shell

INDEXES = range(0, 40, 2)


def crash_before_write_back(node, path):
    """Return the version of acknowledged writes of which the image lacks at least one."""
    for attempt in range(10):
        export, version = node.open_export(), f"new{attempt}"
        for index in INDEXES:
            export.pwrite(make_block(version, index), index * BLOCK_SIZE)
        node.kill_process()
        if set(read_image_versions(path, INDEXES)) != {version}:
            return version
        node.start_process()
        node.wait_degraded()
    raise RuntimeError("the write-back has preceded each of 10 crashes")


def run_scenario():
    pair = Pair()
    a, path, original_path = pair.a, pair.create_volume(16 * MIB)[0], f"{pair.directory}/original"
    a.write_blocks("old", range(1000))
    pair.b.stop_process()
    a.wait_degraded()
    version = crash_before_write_back(a, path)
    if IS_CONTROL:
        os.rename(path, original_path)
        copy_file(original_path, path)
    else:
        copy_file(path, original_path)
    a.start_process()
    a.wait_degraded()
    a.stop_process()
    run_shell(f"mv {original_path} {path}" if IS_CONTROL else f"dd if={original_path} of={path} conv=notrunc status=none")
    pair.start_nodes()
    check_versions(pair.wait_in_sync(), INDEXES, version)


run_main(run_scenario)
