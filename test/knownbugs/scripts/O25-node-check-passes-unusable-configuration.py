#!/usr/bin/python3
"""`node --check` must fail for a run_directory that the daemon cannot create."""
from pair_harness import Pair, record_violation, run_main


def run_scenario():
    pair = Pair(is_started=False)
    pair.a.set_setting("run_directory", "/proc/twindisk")
    if pair.a.run_command("node", "--check", check=False).returncode:
        return
    pair.a.start_process()
    if exit_status := pair.a.process.wait(30):
        record_violation(f"the check has passed, and the daemon exits with {exit_status}: {pair.a.read_log().splitlines()[-1]}")


run_main(run_scenario)
