#!/usr/bin/python3
"""Node b has missed 1 GiB of writes. During the resync it runs for RUN_SECONDS, and is then paused for 0.7 s, which exceeds peer_timeout.

Expected (docs/membership.md: "an interrupted resync continues where it was"): within 60 s the resync finishes, or its size has shrunk by
at least half of what it has copied. --control pauses b for 0.3 s. Argument: [RUN_SECONDS].
"""
import os
import re
import signal
import time

from pair_harness import MIB, Pair, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario(run_seconds="0.2"):
    pair = Pair()
    pair.create_volume(1024 * MIB)
    pair.b.stop_process()
    pair.a.wait_degraded()
    handle = pair.a.open_export()
    for offset in range(0, 1024 * MIB, MIB):
        handle.pwrite(b"data" * (MIB // 4), offset)
    log_offset, started_at = len(pair.a.read_log()), time.monotonic()
    pair.b.start_process()
    while time.monotonic() < started_at + 60 and not (is_finished := "resync finished" in pair.a.read_log()[log_offset:]):
        time.sleep(float(run_seconds))
        pair.b.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3 if IS_CONTROL else 0.7)
        pair.b.process.send_signal(signal.SIGCONT)
    sizes = [int(size) >> 20 for size in re.findall(r'msg="resync started".* bytes=(\d+)', pair.a.read_log()[log_offset:])]
    copied_mib = os.stat(pair.b.get_image_path()).st_blocks >> 11
    log_event(
        f"after {time.monotonic() - started_at:.1f} s: is_finished={is_finished}, copied_mib={copied_mib}, {len(sizes)} attempts, which started with these MiB: {sizes}"
    )
    if not is_finished and len(sizes) > 1 and sizes[0] - sizes[-1] < copied_mib / 2:
        record_violation(f"{copied_mib} MiB were copied, but the last attempt started with {sizes[-1]} of {sizes[0]} MiB")
        resumed_at = time.monotonic()
        pair.wait_in_sync()
        log_event(f"without pauses, it finished in {time.monotonic() - resumed_at:.1f} s")


run_main(run_scenario)
