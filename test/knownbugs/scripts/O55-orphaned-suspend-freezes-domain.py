#!/usr/bin/python3
"""A domain was started with an NBD disk of node a, which it has unplugged. Node a lacks quorum while libvirtd does not answer.
Its daemon is killed during a repeated on_quorum, the witness returns, and the next daemon serves. libvirtd then answers again.

Expected (H5): the domain runs once the node serves again. --control ends the daemon with SIGTERM, which kills its hooks.
Exit status: 1 if the domain is still stopped, 0 if it runs, 2 on a setup error.
"""
import glob
import os
import signal
import time

from hook_harness import DOMAIN_XML, HookPair, run_virsh
from pair_harness import log_event, record_violation, run_main, wait_until


def list_suspend_queries():
    pids = []
    for directory in glob.glob("/proc/[0-9]*"):
        try:
            if open(f"{directory}/comm").read() == "virsh\n" and "TWINDISK_EVENT=suspend" in open(f"{directory}/environ").read():
                pids.append(directory)
        except OSError:
            pass
    return set(pids)


def run_scenario(*options):
    pair = HookPair("libvirt-domains", has_proxies=True)
    node = pair.a
    pair.create_volume("16M", "old")
    with open("/run/moved.xml", "w") as file:
        file.write(
            DOMAIN_XML.format(
                name="moved",
                cpus=",".join(map(str, os.sched_getaffinity(0))),
                disk=node.run_command("volume", "xml", "old", "--nbd").stdout,
            )
        )
    run_virsh(node, "create", "/run/moved.xml")
    run_virsh(node, "blockcopy", "moved", "vda", "/run/moved.raw", "--format", "raw", "--wait", "--pivot")
    pid, libvirtd_pid = (int(open(f"/run/libvirt-a/{path}").read()) for path in ("run/qemu/moved.pid", "pid"))
    os.kill(libvirtd_pid, signal.SIGSTOP)
    pair.cut_link()
    for each in pair.nodes:
        each.witness_proxy.set_cut(True)
    wait_until(
        lambda: any("hook succeeded" in line and "suspend" in line for line in node.read_log().splitlines()), 20, "on_quorum succeeds"
    )
    wait_until(list_suspend_queries, 10, "on_quorum is repeated")
    node.stop_process() if "--control" in options else node.kill_process()
    pair.cut_link(False)
    node.witness_proxy.set_cut(False)
    node.start_process()
    node.wait_serving()
    time.sleep(3)
    os.kill(libvirtd_pid, signal.SIGCONT)
    pair.b.witness_proxy.set_cut(False)
    pair.wait_in_sync()
    time.sleep(8)
    state = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0]
    log_event(f"process state={state}, domain state={run_virsh(node, 'domstate', 'moved')}")
    is_healthy = pair.log_health()
    if state == "T":
        record_violation(f"expected the domain to run, but it is still stopped; is_reported_healthy={is_healthy}")


run_main(run_scenario)
