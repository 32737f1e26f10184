#!/usr/bin/python3
"""Two domains whose only disk is the same read-only volume start under 0.3.0, and stay idle. The pair is upgraded.

Expected: no problem names the second domain. --control uses the current release from the start.
"""
import os
import shutil
import time
from pathlib import Path

import hook_harness
from hook_harness import DOMAIN_XML, HookPair, format_read_only_disk
from pair_harness import poll_until, record_violation, run_main
from releases import COMMITS, select_release
from scenario_helpers import IS_CONTROL, run_shell


def run_scenario():
    current_hook_path, hook_harness.HOOK_DIRECTORY = f"{hook_harness.HOOK_DIRECTORY}/libvirt-domains", "/run"
    shutil.copy(current_hook_path, "/run")
    if not IS_CONTROL:
        select_release("0.3.0")
        run_shell(f"git show {COMMITS['0.3.0']}:packaging/hooks/libvirt-domains >/run/libvirt-domains")
    pair = HookPair("libvirt-domains")
    pair.create_volume("16M", "tools")
    cpus, disk = ",".join(map(str, os.sched_getaffinity(0))), format_read_only_disk(pair.a, "tools")
    for name in ("owner", "reader"):
        for node in pair.nodes:
            definition = DOMAIN_XML.format(name=name, cpus=cpus, disk=disk.replace(pair.a.directory, node.directory))
            Path(f"{node.definition_directory}/{name}.xml").write_text(definition)
        pair.a.run_command("vms", "start", name)
    time.sleep(10)  # The firmware reads the disk, and finds nothing to boot.
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.stop_process()
    select_release()
    os.remove("/run/libvirt-domains")
    shutil.copy(current_hook_path, "/run")
    pair.start_nodes()
    pair.a.wait_serving()
    if problems := poll_until(lambda: [problem for problem in pair.a.get_status()["problems"] if "reader" in problem], 25):
        record_violation(f"the running domain is a problem: {problems}")


run_main(run_scenario)
