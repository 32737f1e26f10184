#!/usr/bin/python3
"""O54's steps, for a domain whose NBD disk was unplugged, and plugged in again 12 s before.

Expected (docs/libvirt.md): the fenced VM is forced off, since it started with a disk of this node, and libvirt has shown it with that disk since.
--control does not unplug the disk.
"""
import glob
import os
import signal
import subprocess
import time

from hook_harness import DOMAIN_XML, HookPair, run_virsh
from pair_harness import log_event, poll_until, record_violation, run_main, wait_until


def run_scenario(*options):
    pair = HookPair("libvirt-domains")
    pair.create_volume("16M", "web")
    disk = pair.a.run_command("volume", "xml", "web", "--nbd").stdout.replace('dev="vda" bus="virtio"', 'dev="sda" bus="scsi"')
    with open("/run/disk.xml", "w") as file:
        file.write(disk)
    for node in pair.nodes:
        devices = '<controller type="scsi" model="virtio-scsi"/>' + disk.replace(pair.a.directory, node.directory)
        with open(f"{node.definition_directory}/web.xml", "w") as file:
            file.write(DOMAIN_XML.format(name="web", cpus=",".join(map(str, os.sched_getaffinity(0))), disk=devices))
    pair.a.run_command("vms", "start", "web")
    if "--control" not in options:
        run_virsh(pair.a, "detach-disk", "web", "sda")
        wait_until(lambda: "nbd.sock" not in run_virsh(pair.a, "dumpxml", "web"), 5, "the disk is unplugged")
        time.sleep(8)
        run_virsh(pair.a, "attach-device", "web", "/run/disk.xml")
    wait_until(lambda: "nbd.sock" in run_virsh(pair.a, "dumpxml", "web"), 5, "the disk is attached")
    time.sleep(12)
    log_event(f"markers={glob.glob(f'{pair.a.directory}/unplugged-*')}; {pair.a.run_command('volume', 'list').stdout}")
    pid, libvirtd_pid = (int(open(f"/run/libvirt-a/{path}").read()) for path in ("run/qemu/web.pid", "pid"))
    namespace_holder = subprocess.Popen(["nsenter", "--mount", f"--target={libvirtd_pid}", "sleep", "600"])
    pair.b.stop_process()
    pair.a.wait_degraded()
    time.sleep(3)
    pair.a.stop_process()
    for path in glob.glob(f"{pair.a.data_directory}/metadata/volumes/*.state*"):
        os.remove(path)
    pair.a.start_process()
    time.sleep(5)
    os.kill(libvirtd_pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{libvirtd_pid}"), 20, "libvirtd exits")
    pair.a.run_command("promote", "--force", "--yes")
    wait_until(lambda: any("hook failed" in line and "on_demote" in line for line in pair.a.read_log().splitlines()), 20, "on_demote fails")
    subprocess.run(
        ["nsenter", "--mount", f"--target={namespace_holder.pid}", "libvirtd", "--daemon", "--pid-file", "/run/libvirt-a/pid"], check=True
    )
    time.sleep(10)
    pair.log_health()
    if poll_until(lambda: not os.path.exists(f"/proc/{pid}"), 1) is None:
        record_violation("expected the fenced VM to be forced off, but its process still runs")


run_main(run_scenario)
