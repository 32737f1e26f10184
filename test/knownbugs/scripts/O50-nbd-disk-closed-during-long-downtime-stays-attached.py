#!/usr/bin/python3
"""QEMU closes an idle NBD disk while the daemon is down for 14 s. The volume stays attached until QEMU exits.

Usage: nbd-disk-closed-during-long-downtime-stays-attached.py [--control]
With --control the daemon is down for 3 s. Needs TWINDISK_TEST_KERNEL, although the guest does not boot.
"""
import threading

from guest_vm import Guest, build_initramfs
from pair_harness import MIB, Pair, log_event, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = Pair()
    a, b = pair.nodes
    pair.create_volume(16 * MIB)
    b.stop_process()
    a.wait_degraded()
    disk = f"nbd,node-name=disk,server.type=unix,server.path={a.directory}/nbd.sock,export=vm"
    guest = Guest(pair.directory, build_initramfs(pair.directory, ""), ["-S", "-blockdev", disk])
    guest.run_monitor_command("query-status")
    a.stop_process()
    threading.Timer(3 if IS_CONTROL else 14, a.start_process).start()
    guest.run_monitor_command("blockdev-del", **{"node-name": "disk"})
    log_event("QEMU has closed the disk")
    a.wait_serving(40)
    if not poll_until(lambda: not a.get_status()["volumes"][0]["attached"], 15):
        record_violation(
            f"the volume is attached 15 s after the start: {a.run_command('volume', 'delete', 'vm', check=False).stderr.strip()}"
        )


run_main(run_scenario)
