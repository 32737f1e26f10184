#!/usr/bin/python3
"""Node b's image is rolled back under its daemon. The rollback undoes 8 flushed blocks, which lie among 8,184 blocks that
the guest keeps rewriting. After two periodic probes, node a dies.

Expected (R1, B4): b has repaired the 8 blocks by then, and serves them. --control leaves out the rewrites.
"""
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, log_event, make_block, run_main
from scenario_helpers import IS_CONTROL, log_status, write_file_blocks

# Continuous verify starts at block 0, and does not reach INDEXES within the run.
INDEXES, COLD_STRIDE, PROBE_WAIT_SECONDS = range(131072, 131072 + 8192), 1024, 130


def run_scenario():
    pair, cold_indexes = Pair(), INDEXES[COLD_STRIDE // 3 :: COLD_STRIDE]
    deadline = time.monotonic() + PROBE_WAIT_SECONDS
    _, image_path = pair.create_volume(1024 * MIB)
    pair.a.write_blocks("old", INDEXES)
    pair.a.write_blocks("new", list(INDEXES))  # One request per block.
    write_file_blocks(image_path, "old", INDEXES)
    log_event("b's image is rolled back")
    handle = pair.a.open_export()
    while time.monotonic() < deadline:
        for index in [] if IS_CONTROL else INDEXES:
            if index not in cold_indexes:
                handle.pwrite(make_block("hot", index), index * BLOCK_SIZE)
        handle.flush()
        time.sleep(3)
    handle.shutdown()
    log_status(pair.b)
    pair.a.kill_process()
    pair.b.wait_serving()
    check_versions(pair.b, cold_indexes, "new")


run_main(run_scenario)
