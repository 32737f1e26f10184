#!/usr/bin/python3
"""A VM has unplugged a data disk that its definition still lists. A switchover shuts it down, and fails because the daemon restarts.

Expected (docs/libvirt.md, O21): the VM starts again. --control unplugs nothing.
Exit status: 1 if the VM is still off after 25 s, 0 if it runs, 2 on a setup error.
"""
import subprocess
import time

from hook_harness import HookPair, list_writing_volumes, read_guest_state
from pair_harness import TWINDISK, record_violation, run_main, wait_until


def run_scenario(*options):
    pair = HookPair("qemu-vms")
    pair.define_vm("web", shutdown_seconds=4)
    pair.create_volume("16M", "data")
    for node in pair.nodes:
        with open(f"{node.definition_directory}/web.args", "a") as file:
            file.write("-drive\nif=none,id=data,format=raw,file=nbd+unix:///data?socket=@NBD_SOCKET@\n")
    pair.start_vm("web")
    if "--control" not in options:
        with open(f"{pair.a.directory}/vms/web.monitor.in", "w") as monitor:
            monitor.write("drive_del data\n")
        wait_until(
            lambda: not next(volume for volume in pair.a.get_status()["volumes"] if volume["name"] == "data")["attached"],
            10,
            "the disk is unplugged",
        )
    subprocess.Popen([TWINDISK, "switchover", "--config", pair.a.config_path])
    wait_until(lambda: read_guest_state(pair.a, "web")[2] == "shutting down", 15, "the guest shuts down")
    pair.a.stop_process()
    pair.a.start_process()
    primary = pair.wait_in_sync()
    time.sleep(25)
    is_healthy = pair.log_health()
    if not list_writing_volumes(primary, ["web"]):
        record_violation(f"expected the VM to start again, got {read_guest_state(primary, 'web')}; is_reported_healthy={is_healthy}")


run_main(run_scenario)
