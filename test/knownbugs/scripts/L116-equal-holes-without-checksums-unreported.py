#!/usr/bin/python3
# L59 with holes: page 0 of both checksum files is damaged on both nodes, and 100 flushed blocks are a hole in both images.
# Their reads must fail, or they must be reported. With --control, the blocks hold written zeros instead of a hole.
import os
import signal
import subprocess
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, flip_bit, record_violation, run_main


def run_scenario(*flags):
    pair, indexes = Pair(), range(100, 200)
    paths = pair.create_volume(64 * MIB)
    for blocks in (range(8192), range(8192), range(1024, 8192)):  # More than 4,096 runs make the node store the pages.
        pair.a.write_blocks("flushed", blocks)
    time.sleep(4)
    pair.signal_nodes(signal.SIGTERM)
    for node, path in zip(pair.nodes, paths):
        if "--control" in flags:
            with open(path, "r+b") as image:
                os.pwrite(image.fileno(), bytes(len(indexes) * BLOCK_SIZE), indexes.start * BLOCK_SIZE)
        else:
            subprocess.run(
                ["fallocate", "--punch-hole", "-o", str(indexes.start * BLOCK_SIZE), "-l", str(len(indexes) * BLOCK_SIZE), path], check=True
            )
        for kind in ("checksums", "checksums.mirror"):
            flip_bit(node.get_metadata_path(kind), 2000)
    pair.start_nodes()
    primary = pair.wait_in_sync()
    pair.log_outcome(paths, indexes)
    versions, reports = primary.read_versions(indexes), primary.list_reports()
    unreported = [index for index in indexes if not any(first <= index < first + count for _, first, count, *_ in reports)]
    if set(versions) - {"flushed", "EIO"} and unreported:
        record_violation(f"flushed blocks read as {versions}, and {len(unreported)} of them are in no report: {reports}")


run_main(run_scenario)
