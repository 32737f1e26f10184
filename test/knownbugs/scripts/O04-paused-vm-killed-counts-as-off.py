#!/usr/bin/python3
"""A libvirt domain with a vhost-user disk is paused with `virsh suspend`, and its QEMU then gets SIGKILL, as from the OOM killer.

Expected (H4, O04): a crash is a problem, and not a power-off. --control does not pause the domain.
Exit status: 1 if the pair is healthy 12 s later, 0 if not, 2 on a setup error.
"""
import os
import signal
import time

from hook_harness import HookPair, list_qemu_pids, run_virsh
from pair_harness import log_event, record_violation, run_main, wait_until


def run_scenario(*options):
    pair = HookPair("libvirt-domains")
    pair.define_vm("web")
    pair.start_vm("web")
    wait_until(lambda: time.sleep(1) or pair.log_health(), 20, "the pair is healthy")
    if "--control" not in options:
        run_virsh(pair.a, "suspend", "web")
    log_event(f"domain state={run_virsh(pair.a, 'domstate', 'web')}")
    os.kill(list_qemu_pids(pair.a)[0], signal.SIGKILL)
    time.sleep(12)
    if pair.log_health():
        record_violation("expected a problem for the killed VM, got a healthy pair")


run_main(run_scenario)
