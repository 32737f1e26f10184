#!/usr/bin/python3
"""Node b's metadata/ is restored file by file from a copy that was taken while it ran. An unrelated file of 320 MiB lies at
volumes/vm.img. Node b has missed writes to the whole volume, and starts without a reboot.

Expected: the node refuses the file, or keeps all of it. --control reboots the node.
"""
import signal

from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, clear_run_directory, list_surviving_indexes, run_shell, write_file_blocks


def run_scenario():
    pair, indexes = Pair(), range(320 * 256)
    paths = pair.create_volume(320 * MIB)
    pair.a.write_blocks("old", range(256))
    pair.b.process.send_signal(signal.SIGSTOP)
    run_shell(f"cp -a {pair.b.directory}/metadata {pair.directory}/backup")
    pair.b.process.send_signal(signal.SIGCONT)
    pair.wait_in_sync().write_blocks("new", range(256))
    pair.b.kill_process()
    pair.a.wait_degraded()
    pair.a.write_blocks("missed", indexes)
    run_shell(f"cd {pair.b.directory} && rm -r metadata && mv {pair.directory}/backup metadata")
    run_shell(f"touch {paths[1]}.other && mv {paths[1]}.other {paths[1]}")
    write_file_blocks(paths[1], "unrelated", indexes)
    if IS_CONTROL:
        clear_run_directory(pair.b)
    pair.b.start_process()
    poll_until(lambda: pair.a.get_status().get("state") == "in-sync" or not pair.b.is_running(), 180)
    pair.b.stop_process()
    if lost_count := len(indexes) - len(list_surviving_indexes(pair, paths[1:], "unrelated", indexes)):
        record_violation(f"{lost_count} of the file's {len(indexes)} blocks are in neither the file nor a quarantine")


run_main(run_scenario)
