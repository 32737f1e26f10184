#!/usr/bin/python3
"""The metadata of a sole node of 0.4.0 is backed up while a payload is pending. A later flushed write replaces all but its first sector.
The node dies before its next lease renewal, the metadata is restored, and the node reboots into the current release.

Expected: the image keeps the later write. --control takes the backup after the payload's write-back.
"""
import signal
import time

from pair_harness import BLOCK_SIZE, Pair, make_block, record_violation, run_main
from releases import select_release
from scenario_helpers import IS_CONTROL, clear_run_directory, log_status, restore_in_place, run_shell


def run_scenario():
    select_release("0.4.0")
    pair, indexes = Pair(), range(100, 104)
    paths = pair.create_volume("100G")
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("old", indexes)
    handle = pair.a.open_export()
    for index in indexes:
        handle.pwrite(make_block("earlier", index), index * BLOCK_SIZE)
    time.sleep(1 if IS_CONTROL else 0)
    pair.a.process.send_signal(signal.SIGSTOP)
    run_shell(f"cp -a {pair.a.directory}/metadata {pair.directory}/backup")
    pair.a.process.send_signal(signal.SIGCONT)
    later = b"".join(make_block("earlier", index)[:512] + make_block("later", index)[512:] for index in indexes)
    handle.pwrite(later, indexes.start * BLOCK_SIZE)
    handle.flush()
    pair.a.kill_process()
    restore_in_place(f"{pair.directory}/backup", f"{pair.a.directory}/metadata")
    clear_run_directory(pair.a)
    select_release()
    pair.a.start_process()
    time.sleep(13)
    log_status(pair.a)
    with open(paths[0], "rb") as image:
        image.seek(indexes.start * BLOCK_SIZE)
        content = image.read(len(later))
    if content != later:
        record_violation(f"expected version later in the image, got {content[512:BLOCK_SIZE].split(b'|')[1].split(b'@')[0]!r}")


run_main(run_scenario)
