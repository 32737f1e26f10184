#!/usr/bin/python3
"""While b is stopped, a adopts a sparse image of 200 GiB. Its checksum tables do not fit in b's data directory of 256 MiB.

Expected: the volume is refused, or the pair is not healthy once b is back. --control leaves b running.
"""
from fault_directory import create_file_system_pair, is_healthy
from pair_harness import MIB, log_event, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, run_shell


def run_scenario():
    pair = create_file_system_pair("tmpfs", [4096 * MIB, 256 * MIB])
    paths = [f"{pair.directory}/{node.name}.raw" for node in pair.nodes]
    run_shell(f"truncate -s 200G {paths[0]} {paths[1]}")
    if not IS_CONTROL:
        pair.b.stop_process()
        pair.a.wait_degraded()
    if (result := pair.a.run_command("volume", "adopt", "vm", "--path-a", paths[0], "--path-b", paths[1], check=False)).returncode:
        return log_event(result.stderr)
    if not pair.b.is_running():
        pair.b.start_process()
    if poll_until(lambda: is_healthy(pair), 30):
        record_violation(f"the pair is healthy with a volume whose metadata does not fit: {pair.b.get_status()['warnings']}")


run_main(run_scenario)
