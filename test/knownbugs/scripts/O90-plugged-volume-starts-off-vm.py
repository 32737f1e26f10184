#!/usr/bin/python3
"""The volume of the powered-off domain customer is plugged into the domain rescue. A restart of the daemon interrupts a switchover.

Expected: only rescue starts again. --control omits the plugging.
"""
import subprocess
from pathlib import Path

from hook_harness import HookPair, read_guest_state, run_virsh
from pair_harness import TWINDISK, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def is_customer_running(node):
    return "customer" in run_virsh(node, "list", "--name")


def run_scenario():
    pair = HookPair("libvirt-domains", settings={"peer_timeout": "2s", "takeover_timeout": "30s", "io_hold_timeout": "45s"})
    pair.define_vm("customer")
    pair.define_vm("rescue", shutdown_seconds=4)
    path = Path(f"{pair.a.definition_directory}/rescue.xml")
    path.write_text(path.read_text().replace("</devices>", '<controller type="scsi" model="virtio-scsi"/></devices>'))
    for name in ("customer", "rescue"):
        pair.start_vm(name)
    run_virsh(pair.a, "shutdown", "customer")
    wait_until(lambda: not is_customer_running(pair.a), 40, "customer powers off")
    if not IS_CONTROL:
        disk = pair.a.run_command("volume", "xml", "customer", "--nbd").stdout
        Path("/run/disk.xml").write_text(disk.replace('dev="vda" bus="virtio"', 'dev="sda" bus="scsi"'))
        subprocess.run(["virsh", "--quiet", "--connect", pair.a.uri, "attach-device", "rescue", "/run/disk.xml"], check=True)
    subprocess.Popen([TWINDISK, "switchover", "--config", pair.a.config_path])
    wait_until(lambda: read_guest_state(pair.a, "rescue")[2] == "shutting down", 40, "rescue shuts down")
    pair.a.stop_process()
    pair.a.start_process()
    if pair.wait_in_sync() is not pair.a:
        raise RuntimeError("the restart of a has caused a failover")
    if poll_until(lambda: is_customer_running(pair.a), 30):
        record_violation("expected customer to stay off, got a running domain")


run_main(run_scenario)
