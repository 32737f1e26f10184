#!/usr/bin/python3
"""The definitions of VM web are removed, its guest powers off, and its volume is deleted. A new VM with a new volume gets that name.

Expected (docs/guide/libvirt.md): the primary starts the new definition within seconds. --control gives it another name.
"""
import glob
import os
import time

from hook_harness import HookPair, list_writing_volumes
from pair_harness import poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = HookPair("qemu-vms")
    pair.define_vm("web", "old")
    wait_until(lambda: list_writing_volumes(pair.a, ["old"]), 60, "the first guest writes")
    for node in pair.nodes:
        os.remove(f"{node.definition_directory}/web.args")
    (monitor_path,) = glob.glob(f"{pair.a.directory}/**/web.monitor.in", recursive=True)
    with open(monitor_path, "w") as monitor:
        monitor.write("system_powerdown\n")
    wait_until(lambda: pair.a.run_command("volume", "delete", "old", check=False).returncode == 0, 60, "the volume is deleted")
    time.sleep(11)  # on_check runs twice.
    pair.define_vm("shop" if IS_CONTROL else "web", "new")
    if not poll_until(lambda: list_writing_volumes(pair.a, ["new"]), 25):
        record_violation(f"the new VM does not run: {' '.join(pair.a.run_command('vms', 'list').stdout.split())}")


run_main(run_scenario)
