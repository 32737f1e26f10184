#!/usr/bin/python3
"""A sole node acknowledges small writes and flushes, and loses power. Its image is intact. The argument selects the fault.

group-log: the three group log files are lost.
metadata:  the whole metadata directory is lost.
stalled:   as group-log, and the image's disk completes nothing during the last 3 s, which is below disk_timeout.
Expected: the image holds every flushed write. --control stops the writes 1 s before the power loss.
"""
import subprocess
import time

from nbd_harness import NbdClient
from pair_harness import BLOCK_SIZE, Pair, check_versions, cleanup_actions, log_event, make_block, record_violation, run_main
from scenario_helpers import (
    IS_CONTROL,
    clear_run_directory,
    enter_mount_namespace,
    force_promotion,
    list_surviving_indexes,
    log_status,
    mount_image,
    run_shell,
)


def run_scenario(fault="group-log"):
    enter_mount_namespace()
    pair = Pair()
    if fault == "stalled":
        run_shell(f"cd {pair.directory} && truncate -s 128M disk && mkfs.ext4 -q -b 4096 disk")
        mount_image(f"{pair.directory}/disk", f"{pair.directory}/mount")
        paths = [f"{pair.directory}/mount/a.raw", f"{pair.directory}/b.raw"]
        run_shell(f"truncate -s 100G {' '.join(paths)}")
        pair.a.run_command("volume", "adopt", "vm", "--path-a", paths[0], "--path-b", paths[1])
    else:
        paths = pair.create_volume("100G")
    pair.a.write_blocks("old", range(2000))
    pair.b.stop_process()
    pair.a.wait_degraded()
    client, flush_times = NbdClient(f"{pair.a.directory}/nbd.sock", "vm", timeout=2), []
    for index in range(5000, 7000):  # A payload's lifetime reaches 300 ms once a segment of the group log has filled.
        client.write(index * BLOCK_SIZE, make_block("first", index))
        time.sleep(0.001)
    time.sleep(1)
    if fault == "stalled" and not IS_CONTROL:
        run_shell(f"fsfreeze -f {pair.directory}/mount")
        cleanup_actions.append(lambda: subprocess.run(f"fsfreeze -u {pair.directory}/mount", shell=True, stderr=subprocess.DEVNULL))
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline and len(flush_times) < 2000:
        try:
            client.write(len(flush_times) * BLOCK_SIZE, make_block("new", len(flush_times)))
            client.flush()
        except TimeoutError:
            break
        flush_times.append(time.monotonic())
        time.sleep(0.01)
    time.sleep(1 if IS_CONTROL else 0)
    pair.a.process.kill()
    killed_at, indexes = time.monotonic(), range(len(flush_times))
    missing = sorted(set(indexes) - list_surviving_indexes(pair, paths[:1], "new", indexes))
    if fault == "stalled" and not IS_CONTROL:
        run_shell(f"fsfreeze -u {pair.directory}/mount")
    pair.a.process.wait()
    log_event(
        f"the image lacks {len(missing)} of {len(indexes)} flushed writes"
        + (f"; the oldest is {killed_at - flush_times[missing[0]]:.3f} s old" if missing else "")
    )
    clear_run_directory(pair.a)
    run_shell(f"rm -r {pair.a.directory}/metadata" + ("" if fault == "metadata" else "/group-log*"))
    if fault == "metadata":
        if missing:
            record_violation(f"no file of either node holds {len(missing)} flushed writes")
        return
    pair.a.start_process()
    force_promotion(pair.a)
    check_versions(pair.a, indexes, "new")
    log_status(pair.a)


run_main(run_scenario)
