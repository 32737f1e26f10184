#!/usr/bin/python3
"""Both nodes' image disks are full. A guest discards a range that starts at sector 63, as an old partition does, and whose first
4 KiB block is a hole. The daemon writes that block, gets ENOSPC, and releases nothing of the range.

Expected (docs/volumes.md, "Discard"): a discard "never needs free space".

--control aligns the range to 4 KiB. The script needs root, and mounts two tmpfs in a mount namespace of its own.
TWINDISK_BIN names the directory of the binaries. Exit status: 1 if the fault shows, 0 if not, 2 on a setup error.
"""
import os
import subprocess
import sys

import nbd

from pair_harness import MIB, Pair, cleanup_actions, log_event, record_violation, run_main

if "TWINDISK_HAS_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "TWINDISK_HAS_NAMESPACE": "1"})


def run_scenario(*flags):
    pair = Pair(is_started=False)
    for node in pair.nodes:
        directory = f"{node.directory}/volumes"
        os.makedirs(directory, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32M", "tmpfs", directory], check=True)
        cleanup_actions.append(lambda directory=directory: subprocess.run(["umount", "--lazy", directory]))
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    image_paths = pair.create_volume(64 * MIB)
    handle = pair.a.open_export()
    handle.pwrite(b"x" * 8 * MIB, MIB)
    handle.flush()
    for node in pair.nodes:
        subprocess.run(f"cat /dev/zero >{node.directory}/volumes/filler", shell=True, stderr=subprocess.DEVNULL)
    offset = 64 * 512 if "--control" in flags else 63 * 512
    try:
        handle.trim(16 * MIB - offset, offset)
    except nbd.Error as error:
        record_violation(f"the discard at offset {offset} fails with {error.errno}")
    log_event(
        f"allocated bytes of the images: {[os.stat(path).st_blocks * 512 for path in image_paths]}, state={pair.a.get_status()['state']}"
    )


run_main(run_scenario)
