#!/usr/bin/python3
"""The daemon and its fd-store get SIGKILL together, and the daemon restarts. The running VM reconnects its disk.

Expected: `vms migrate` then moves the VM. --control spares the fd-store.
"""
import time

from hook_harness import HookPair, list_writing_volumes
from pair_harness import record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, kill_fd_store


def run_scenario():
    pair = HookPair("qemu-vms", settings={"takeover_timeout": "10s"})
    pair.define_vm("web")
    wait_until(lambda: list_writing_volumes(pair.a, ["web"]), 60, "the guest writes")
    if not IS_CONTROL:
        kill_fd_store(pair.a)
    pair.a.kill_process()
    pair.a.start_process()
    pair.wait_in_sync()
    wait_until(lambda: list_writing_volumes(pair.a, ["web"]), 60, "the guest writes after the restart")
    time.sleep(11)  # on_check runs twice.
    if (result := pair.a.run_command("vms", "migrate", "web", check=False, timeout=120)).returncode:
        record_violation(f"the migration has failed: {' '.join((result.stdout + result.stderr).split())}")


run_main(run_scenario)
