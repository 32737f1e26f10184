#!/usr/bin/python3
"""A pair is stopped and removed from the fleet. The witness is emptied, and the pair starts again.

Expected: the pair stays removed. --control keeps the witness's data.
"""
import shutil
import signal
import subprocess

from pair_harness import TWINDISK, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_fleet_command(pair, *arguments):
    return subprocess.run(
        [TWINDISK, "fleet", *arguments, "--config", f"{pair.directory}/operator/fleet.toml"], capture_output=True, text=True, timeout=40
    )


def run_scenario():
    pair = Pair()
    pair.signal_nodes(signal.SIGTERM)
    if (result := run_fleet_command(pair, "remove", "pair0", "--force")).returncode:
        raise RuntimeError(f"fleet remove failed: {result.stderr}")
    pair.witness.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(f"{pair.witness.directory}/etcd")
    pair.witness.start_process()
    pair.start_nodes()
    if poll_until(lambda: "pair0" in run_fleet_command(pair, "status").stdout, 25):
        record_violation("the emptied witness lists the removed pair again")


run_main(run_scenario)
