#!/usr/bin/python3
"""A sole node of 0.3.0 crashes with flushed writes in its group log, and loses its catalog. One bit of a never written block is flipped.

Expected: the adoption by the current version replays the writes, or fails.
"""

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, flip_bit, log_event, read_image_versions, run_main
from releases import select_release
from scenario_helpers import force_promotion, log_status, run_shell


def run_scenario():
    select_release("0.3.0")
    pair, indexes = Pair(), list(range(0, 40, 2))
    a, path = pair.a, pair.create_volume(16 * MIB)[0]
    a.write_blocks("old", range(1000))
    pair.b.stop_process()
    a.wait_degraded()
    a.write_blocks("new", indexes)
    a.kill_process()
    if "old" not in read_image_versions(path, indexes):
        raise RuntimeError("the write-back preceded the kill")
    select_release()
    run_shell(f"rm {a.directory}/metadata/catalog*")
    flip_bit(path, 3000 * BLOCK_SIZE)
    a.start_process()
    force_promotion(a)
    result = a.run_command("volume", "adopt", "vm", check=False)
    log_event(f"adopt: exit status {result.returncode}: {result.stdout} {result.stderr}")
    if result.returncode == 0:
        a.wait_serving()
        check_versions(a, indexes, "new")
        log_status(a)


run_main(run_scenario)
