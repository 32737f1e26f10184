#!/usr/bin/python3
"""Each cache flush of the device under the primary's data directory (ext4) takes 600 ms. Twelve VMs run, and the primary's daemon is restarted.

Expected: no failover, however slow the disk is. With --control, a flush takes 10 ms.
"""
import json
import subprocess
import time

from fault_directory import SYNC, FaultDirectory, attach_loop_device, move_data_directory
from guest_vm import build_vhost_arguments
from pair_harness import Pair, cleanup_actions, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL


def start_qemu(node, volume):
    """Start a VM whose firmware starts the disk."""
    command = "qemu-system-x86_64 -machine q35,accel=tcg,memory-backend=m -m 32M -object memory-backend-memfd,id=m,size=32M,share=on"
    command += " -display none -nodefaults -qmp stdio"
    arguments = build_vhost_arguments(f"{node.directory}/vhost/{volume}.sock", 1)
    process = subprocess.Popen(
        command.split() + arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    cleanup_actions.append(process.kill)
    run_monitor_command(process, "qmp_capabilities")


def run_monitor_command(process, name):
    process.stdin.write(json.dumps({"execute": name}) + "\n")
    process.stdin.flush()
    while "return" not in json.loads(process.stdout.readline()):
        pass


def run_scenario():
    pair = Pair(is_started=False)
    disk, mount_point = FaultDirectory(pair.directory, "a"), f"{pair.directory}/ext4"
    device = attach_loop_device(f"{disk.path}/device", 4 << 30)
    subprocess.run(
        f"mkfs.ext4 -q -b 4096 {device} && mkdir {mount_point} && mount -o noinit_itable {device} {mount_point}", shell=True, check=True
    )
    cleanup_actions.insert(1, lambda: subprocess.run(["umount", "-l", mount_point]))
    move_data_directory(pair.a, mount_point)
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    volumes = [f"vm{index}" for index in range(12)]
    for volume in volumes:
        pair.create_volume("4M", volume)
    for volume in volumes:
        start_qemu(pair.a, volume)
    time.sleep(12)
    term = pair.wait_in_sync().get_status()["term"]
    disk.set_rule(0, SYNC, error=0, delay_ms=10 if IS_CONTROL else 600)
    log_event("restart of a")
    pair.a.stop_process()
    pair.a.start_process()
    disk.set_rule(0, SYNC, error=0, delay_ms=0)
    primary = pair.wait_in_sync(120)
    log_event(f"term {term} -> {primary.get_status()['term']}")
    if primary is not pair.a:
        record_violation("the restart of the primary's daemon has caused a failover, and every VM has lost its disk")


run_main(run_scenario)
