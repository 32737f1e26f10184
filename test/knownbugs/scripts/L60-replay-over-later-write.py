#!/usr/bin/python3
"""A sole node's metadata is backed up while a payload is pending. A later flushed write replaces that block. The node dies before
its next lease renewal, the metadata is restored, and the node reboots.

Expected: the image keeps the later write. --control takes the backup after the payload's write-back.
"""
import signal
import time

from pair_harness import BLOCK_SIZE, Pair, make_block, read_image_versions, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status, restore_in_place, run_shell


def run_scenario():
    pair, indexes = Pair(), range(100, 104)
    paths = pair.create_volume("100G")
    pair.b.stop_process()
    pair.a.wait_degraded()
    handle = pair.a.open_export()
    for index in indexes:
        handle.pwrite(make_block("earlier", index), index * BLOCK_SIZE)
    time.sleep(1 if IS_CONTROL else 0)
    pair.a.process.send_signal(signal.SIGSTOP)
    run_shell(f"cp -a {pair.a.directory}/metadata {pair.directory}/backup")
    pair.a.process.send_signal(signal.SIGCONT)
    pair.a.write_blocks("later", indexes)
    pair.a.kill_process()
    restore_in_place(f"{pair.directory}/backup", f"{pair.a.directory}/metadata")
    clear_run_directory(pair.a)
    pair.a.start_process()
    time.sleep(13)
    log_status(pair.a)
    if set(versions := read_image_versions(paths[0], indexes)) != {"later"}:
        record_violation(f"expected version later in the image, got {versions}")


run_main(run_scenario)
