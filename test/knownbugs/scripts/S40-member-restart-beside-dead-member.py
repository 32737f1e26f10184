#!/usr/bin/python3
"""The pair is degraded. One of three witness members does not answer. A second one crashes, and is started again after 0.2 s, as by its unit.

Expected (M5): the sole node confirms its record within its lease, and keeps serving, as it does when all members restart at once.
--control restarts both remaining members, which also gives the witness a new incarnation. Usage: SCRIPT [--control]
"""
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time

from pair_harness import MIB, TWINDISK, Daemon, cleanup_actions, log_event, record_violation, run_main, wait_until


def run_scenario(option=None):
    directory = tempfile.mkdtemp(prefix="witness-", dir=os.environ.get("TWINDISK_WORK", "/dev/shm"))
    cleanup_actions.append(lambda: shutil.rmtree(directory, ignore_errors=True))
    for arguments in (["up", "--volumes", "0", "--witness-members", "3"], ["down"]):
        subprocess.run([TWINDISK, "cluster", *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)
    members = [Daemon("witness", f"witness{index}", f"{directory}/witness{index}") for index in range(3)]
    a, b = [Daemon("node", name, f"{directory}/pair0/{name}") for name in "ab"]
    for daemon in members + [a, b]:
        daemon.start_process()
    wait_until(lambda: a.get_status().get("can_fail_over"), 30, "the pair is in sync")
    a.run_command("volume", "create", "vm", "--size", 16 * MIB, "--sparse")
    b.kill_process()
    a.wait_degraded()
    members[2].process.send_signal(signal.SIGSTOP)
    time.sleep(5 + random.random())
    a.write_blocks("before", range(10))

    restarted = members[:2] if option == "--control" else members[:1]
    killed_at = time.monotonic()
    for member in restarted:
        member.kill_process()
    time.sleep(0.2)
    for member in restarted:
        member.start_process()
    wait_until(lambda: not a.get_status()["witness_reachable"], 10, "a notices the outage")
    wait_until(lambda: a.get_status()["witness_reachable"], 60, "the witness answers again")
    log_event(f"the witness answers again {time.monotonic() - killed_at:.1f} s after the crash")
    time.sleep(25)
    status = a.get_status()
    log_event(f"a: serving={status['serving']} witness_reachable={status['witness_reachable']} problems={status['problems']}")
    if not status["serving"]:
        record_violation("the sole node does not serve 25 s after the witness has returned")


run_main(run_scenario)
