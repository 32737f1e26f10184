#!/usr/bin/python3
"""A libvirt domain with a vhost-user disk is paused. While the daemon is down, its QEMU gets SIGKILL, as from the OOM killer.

Expected: the crash is a problem, and not a power-off. --control does not pause the domain.
"""
import os
import signal

from hook_harness import HookPair, list_qemu_pids, run_virsh
from pair_harness import poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, log_status


def run_scenario():
    pair = HookPair("libvirt-domains")
    pair.define_vm("web")
    pair.start_vm("web")
    pair.b.stop_process()  # The restart below must not become a failover.
    pair.a.wait_degraded()
    if not IS_CONTROL:
        run_virsh(pair.a, "suspend", "web")
    pair.a.kill_process()
    os.kill(list_qemu_pids(pair.a)[0], signal.SIGKILL)
    wait_until(lambda: run_virsh(pair.a, "domstate", "web") not in ("running", "paused"), 20, "libvirt sees the domain's end")
    pair.a.start_process()
    pair.a.wait_serving()
    if not poll_until(lambda: any("web" in problem for problem in pair.a.get_status()["problems"]), 25):
        record_violation("expected a problem for the killed VM, got none")
    log_status(pair.a)


run_main(run_scenario)
