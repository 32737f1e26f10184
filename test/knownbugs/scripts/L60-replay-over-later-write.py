#!/usr/bin/python3
# A variant of the finder's script: the pending writes are acknowledged, and not flushed.
"""A sole node's metadata is backed up while a payload is pending. A later flushed write replaces that block. The metadata is restored, and the node reboots.

complete: `volume complete` runs before the start, as the runbook "A sole node is outdated" says.
discard:  the later write is a discard of a block that was a hole before the payload. The node only starts.
recent:   the node dies once its image has the later write, before its next lease renewal. The node only starts.
With --complete after the variant, `volume complete` precedes the start too.
Expected: the image keeps the later write. --control takes the backup after the payload's write-back.
"""
import glob
import signal
import time

from unflushed import write_unflushed

from pair_harness import BLOCK_SIZE, Pair, log_event, read_image_versions, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, log_status, restore_in_place, run_shell


def run_scenario(variant="complete", *flags):
    pair, indexes = Pair(), range(100, 104)
    paths, expected_version = pair.create_volume("100G"), "zeros" if variant == "discard" else "later"
    pair.b.stop_process()
    pair.a.wait_degraded()
    pending = write_unflushed(pair.a, "earlier", indexes)
    time.sleep(1 if IS_CONTROL else 0)
    pair.a.process.send_signal(signal.SIGSTOP)
    run_shell(f"cp -a {pair.a.directory}/metadata {pair.directory}/backup")
    pair.a.process.send_signal(signal.SIGCONT)
    if variant != "discard":
        pair.a.write_blocks("later", indexes)
    else:
        handle = pair.a.open_export()
        handle.trim(len(indexes) * BLOCK_SIZE, indexes.start * BLOCK_SIZE)
        handle.flush()
    wait_until(lambda: set(read_image_versions(paths[0], indexes)) == {expected_version}, 5, "the image holds the later write")
    time.sleep(0 if variant == "recent" else 4)
    pair.a.kill_process()
    restore_in_place(f"{pair.directory}/backup", f"{pair.a.directory}/metadata")
    clear_run_directory(pair.a)
    log_event(f"image before the replay: {read_image_versions(paths[0], indexes)}")
    if variant == "complete" or "--complete" in flags:
        result = pair.a.run_command("volume", "complete", check=False)
        log_event(f"volume complete: exit status {result.returncode}: {result.stdout.strip()} {result.stderr.strip()[-300:]}")
    pair.a.start_process()
    time.sleep(13 if variant == "recent" else 4)
    log_status(pair.a)
    if variant == "discard" and set(read_image_versions(paths[0], indexes)) == {expected_version}:
        force_promotion(pair.a)
        pair.a.read_versions(indexes)
    if set(versions := read_image_versions(paths[0], indexes)) != {expected_version}:
        record_violation(
            f"expected version {expected_version} in the image, got {versions}; quarantine files: {glob.glob('*', root_dir=f'{pair.a.directory}/metadata/quarantine')}"
        )
        if not pair.a.get_status()["serving"]:
            force_promotion(pair.a)
        pair.a.read_versions(indexes)


run_main(run_scenario)
