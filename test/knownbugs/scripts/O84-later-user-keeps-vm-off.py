#!/usr/bin/python3
"""The domains first and second have their own disks, and both define the read-only volume tools. Only second starts, and it powers off.

Expected: a problem names first, which has never run. --control omits tools from second.
"""
import time
from pathlib import Path

from hook_harness import HookPair, format_read_only_disk, run_virsh
from pair_harness import poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = HookPair("libvirt-domains")
    pair.create_volume("16M", "tools")
    for name in ("first", "second"):
        pair.define_vm(name)
    for name in ("first",) if IS_CONTROL else ("first", "second"):
        path = Path(f"{pair.a.definition_directory}/{name}.xml")
        path.write_text(path.read_text().replace("</devices>", format_read_only_disk(pair.a, "tools") + "</devices>"))
    pair.start_vm("second")
    wait_until(lambda: "first" in str(pair.a.get_status()["problems"]), 30, "a problem names first")
    run_virsh(pair.a, "shutdown", "second")
    wait_until(lambda: "second" not in run_virsh(pair.a, "list", "--name"), 30, "second powers off")
    if poll_until(lambda: not pair.a.get_status()["problems"], 20):
        time.sleep(11)  # on_check runs twice.
        if not pair.a.get_status()["problems"]:
            record_violation("expected a problem for the VM that has never run, got none")


run_main(run_scenario)
