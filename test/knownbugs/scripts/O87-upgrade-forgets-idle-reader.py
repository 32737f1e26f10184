#!/usr/bin/python3
"""Under 0.3.0, a domain gets a read-only disk by hot-plug, whose volume another domain owns. The pair is upgraded, and the primary loses quorum.

Expected: both domains are suspended. --control uses the current release from the start.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

import hook_harness
from hook_harness import DOMAIN_XML, HookPair, format_read_only_disk
from pair_harness import poll_until, record_violation, run_main, wait_until
from releases import COMMITS, select_release
from scenario_helpers import IS_CONTROL, run_shell


def is_suspended(name):
    pid = Path(f"/run/libvirt-a/run/qemu/{name}.pid").read_text().strip()
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def run_scenario():
    current_hook_path, hook_harness.HOOK_DIRECTORY = f"{hook_harness.HOOK_DIRECTORY}/libvirt-domains", "/run"
    shutil.copy(current_hook_path, "/run")
    if not IS_CONTROL:
        select_release("0.3.0")
        run_shell(f"git show {COMMITS['0.3.0']}:packaging/hooks/libvirt-domains >/run/libvirt-domains")
    pair = HookPair("libvirt-domains", has_proxies=True)
    pair.create_volume("16M", "tools")
    cpus, disk = ",".join(map(str, os.sched_getaffinity(0))), format_read_only_disk(pair.a, "tools")
    controller, plugged_disk = disk.split("/>", 1)
    for name, devices in (("owner", disk), ("reader", controller + "/>")):
        for node in pair.nodes:
            definition = DOMAIN_XML.format(name=name, cpus=cpus, disk=devices.replace(pair.a.directory, node.directory))
            Path(f"{node.definition_directory}/{name}.xml").write_text(definition)
        pair.a.run_command("vms", "start", name)
    Path("/run/disk.xml").write_text(plugged_disk)
    subprocess.run(["virsh", "--quiet", "--connect", pair.a.uri, "attach-device", "reader", "/run/disk.xml"], check=True)
    time.sleep(10)  # The firmware reads the disk, and finds nothing to boot.
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.stop_process()
    select_release()
    pair.witness.stop_process()
    pair.witness.start_process()
    os.remove("/run/libvirt-domains")
    shutil.copy(current_hook_path, "/run")
    pair.start_nodes()
    pair.wait_in_sync()
    pair.cut_link()
    pair.a.witness_proxy.set_cut(True)
    wait_until(lambda: is_suspended("owner"), 30, "owner is suspended")
    if not poll_until(lambda: is_suspended("reader"), 10):
        record_violation("the domain with a hot-plugged read-only disk is not suspended")


run_main(run_scenario)
