#!/usr/bin/python3
"""a flushes writes to `vm` alone, and loses metadata/. b is promoted by force. a diverges, and is rebooted before the operator looks.

Expected: `status` or `verify report` on a names `vm`, whose writes `rejoin` destroys (T14). --control keeps metadata/.
"""
import shutil
import time

from pair_harness import MIB, Pair, log_event, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion


def run_scenario():
    pair = Pair()
    a, b = pair.nodes
    for volume in ("unused", "vm"):
        pair.create_volume(8 * MIB, volume)
    a.write_blocks("mirrored", range(2048))
    b.stop_process()
    a.wait_degraded()
    a.write_blocks("alone", range(2048))
    a.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(f"{a.directory}/metadata")
    b.start_process()
    time.sleep(10)
    force_promotion(b)
    for _ in range(2):
        a.stop_process()
        clear_run_directory(a)
        a.start_process()
        wait_until(lambda: a.get_status().get("replica") == "diverged", 20, "a is diverged")
        time.sleep(4)
        reports, problems = a.list_reports(), a.get_status()["problems"]
        log_event(f"reports={reports} problems={problems}")
    if not any(report[0] == "vm" for report in reports) and not any("volume vm" in problem for problem in problems):
        record_violation(f"neither status nor verify report names vm; the reports are {reports}")


run_main(run_scenario)
