#!/usr/bin/python3
"""One of the witness's three members is killed.

Expected: `fleet status` fails, or names that member. --control kills no member.
"""
import glob
import os
import re
import shutil
import subprocess
import tempfile
import time

from pair_harness import TWINDISK, Daemon, cleanup_actions, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def run_scenario():
    directory = tempfile.mkdtemp(prefix="members-", dir=os.environ.get("TWINDISK_WORK", "/dev/shm"))
    cleanup_actions.append(lambda: shutil.rmtree(directory, ignore_errors=True))
    for arguments in (["up", "--volumes", "0", "--witness-members", "3"], ["down"]):
        subprocess.run([TWINDISK, "cluster", *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)
    members = [
        Daemon("witness", f"member{index}", os.path.dirname(path))
        for index, path in enumerate(sorted(glob.glob(f"{directory}/**/witness.toml", recursive=True)))
    ]
    for daemon in members + [Daemon("node", name, f"{directory}/pair0/{name}") for name in "ab"]:
        daemon.start_process()

    def get_fleet_status():
        return subprocess.run(
            [TWINDISK, "fleet", "status", "--config", f"{directory}/operator/fleet.toml"], capture_output=True, text=True, timeout=30
        )

    def hides_member():
        result = get_fleet_status()
        return result.returncode == 0 and "pair0" in result.stdout and not re.search("member|witness", result.stdout + result.stderr, re.I)

    wait_until(lambda: (result := get_fleet_status()).returncode == 0 and "pair0" in result.stdout, 40, "the fleet is healthy")
    if IS_CONTROL:
        return
    members[2].kill_process()
    time.sleep(10)
    if poll_until(hides_member, 15):
        record_violation(f"fleet status exits with 0 and names no dead member: {' '.join(get_fleet_status().stdout.split())}")


run_main(run_scenario)
