#!/usr/bin/python3
"""A restart of the daemon ends on_check before its first QMP command for the NBD disk of a domain from `virsh create`.

Expected: a later on_check sets reconnect-delay, so the guest has no I/O error in the next restart. --control does not block the command.
"""
import os
import shutil
import time
from pathlib import Path

from hook_harness import DOMAIN_XML, HookPair, list_writing_volumes, read_guest_state, run_virsh
from pair_harness import record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL

VIRSH_WRAPPER = """#!/bin/sh
if [ "$1" = qemu-monitor-command ] && mkdir /run/first-command 2>/dev/null; then sleep {delay_seconds}; fi
exec {virsh} "$@"
"""


def restart_primary(pair, downtime_seconds):
    pair.a.stop_process()
    time.sleep(downtime_seconds)
    pair.a.start_process()
    if pair.wait_in_sync() is not pair.a:
        raise RuntimeError("the restart of a has caused a failover")


def run_scenario():
    wrapper = Path("/run/wrappers/virsh")
    wrapper.parent.mkdir()
    wrapper.write_text(VIRSH_WRAPPER.format(delay_seconds=0 if IS_CONTROL else 600, virsh=shutil.which("virsh")))
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{wrapper.parent}:{os.environ['PATH']}"
    pair = HookPair("libvirt-domains", settings={"peer_timeout": "2s", "takeover_timeout": "45s", "io_hold_timeout": "45s"})
    pair.define_vm("web")
    for node in pair.nodes:
        os.remove(f"{node.definition_directory}/web.xml")
    disk = pair.a.run_command("volume", "xml", "web", "--nbd").stdout
    disk = "\n".join(line for line in disk.splitlines() if "<reconnect" not in line)
    Path("/run/web.xml").write_text(DOMAIN_XML.format(name="web", cpus=",".join(map(str, os.sched_getaffinity(0))), disk=disk))
    run_virsh(pair.a, "create", "/run/web.xml")
    wait_until(lambda: os.path.exists("/run/first-command"), 40, "on_check begins the replacement")
    wait_until(lambda: list_writing_volumes(pair.a, ["web"]), 40, "the guest writes")
    time.sleep(8 if IS_CONTROL else 0)
    restart_primary(pair, 0)
    time.sleep(11)  # on_check runs twice.
    initial_count = read_guest_state(pair.a, "web")[1]
    restart_primary(pair, 13)  # An owner's connection stays open for 10 s.
    wait_until(lambda: list_writing_volumes(pair.a, ["web"]), 40, "the guest writes again")
    if error_count := read_guest_state(pair.a, "web")[1] - initial_count:
        record_violation(f"expected 0 I/O errors in the second restart, got {error_count}")


run_main(run_scenario)
