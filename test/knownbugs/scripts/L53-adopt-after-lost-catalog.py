#!/usr/bin/python3
# A sole node creates a volume, acknowledges writes and a flush, crashes, and has lost both catalog files. Its group log is intact.
# The operator follows "A sole node is outdated": `volume complete`, `promote --force`, and `volume adopt`. No flushed write may be lost.
# With --control, the crash comes 2 s after the flush.
import os
import time

from pair_harness import Pair, check_versions, log_event, run_main, wait_until


def run_scenario(*flags):
    pair, indexes = Pair(), range(0, 100, 2)
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.run_command("volume", "create", "vm", "--size", "8M")
    pair.a.write_blocks("old", indexes)
    time.sleep(2)
    pair.a.write_blocks("new", indexes)
    if "--control" in flags:
        time.sleep(2)
    pair.a.kill_process()
    for suffix in ("", ".mirror"):
        os.remove(pair.a.get_metadata_path("catalog") + suffix)
    result = pair.a.run_command("volume", "complete", check=False)
    log_event(f"volume complete: exit status {result.returncode} {result.stdout.strip()} {result.stderr.strip().splitlines()[-1:]}")
    pair.a.start_process()
    wait_until(lambda: pair.a.run_command("promote", "--force", "--yes", check=False).returncode == 0, 40, "promote --force succeeds")
    log_event(pair.a.run_command("volume", "adopt", "vm").stdout.strip())
    check_versions(pair.a, indexes, "new")
    status = pair.a.get_status()
    log_event(f"problems: {status['problems']}; warnings: {status['warnings']}; reports: {pair.a.list_reports()}")


run_main(run_scenario)
