#!/usr/bin/python3
"""Two domains have their own vhost-user disks, and the same volume as a read-only NBD disk. The first powers off. Later the second gets SIGKILL.

Expected (H4): a VM that has crashed is a problem. --control keeps the first domain running.
Exit status: 1 if the pair is healthy 12 s after the crash, 0 if not, 2 on a setup error.
"""
import os
import signal
import time

from hook_harness import HookPair, list_writing_volumes, run_virsh
from pair_harness import record_violation, run_main, wait_until


def run_scenario(*options):
    pair = HookPair("libvirt-domains")
    pair.create_volume("16M", "tools")
    disk = pair.a.run_command("volume", "xml", "tools", "--nbd", "--target", "vdb").stdout.replace("</disk>", "<readonly/></disk>")
    for name in ("first", "second"):
        pair.define_vm(name)
        for node in pair.nodes:
            path = f"{node.definition_directory}/{name}.xml"
            text = open(path).read().replace("</devices>", disk.replace(pair.a.directory, node.directory) + "</devices>")
            with open(path, "w") as file:
                file.write(text)
        pair.start_vm(name)
    if "--control" not in options:
        run_virsh(pair.a, "shutdown", "first")
        wait_until(lambda: "first" not in run_virsh(pair.a, "list", "--name"), 20, "the first domain powers off")
    wait_until(lambda: list_writing_volumes(pair.a, ["second"]) and pair.log_health(), 30, "the guest writes and the pair is healthy")
    os.kill(int(open("/run/libvirt-a/run/qemu/second.pid").read()), signal.SIGKILL)
    time.sleep(12)
    if pair.log_health():
        record_violation("expected a problem for the killed VM, got a healthy pair")


run_main(run_scenario)
