#!/usr/bin/python3
"""Under libvirt before 9.2, a domain with the disk of `volume xml --nbd` writes while the primary's daemon restarts.

Expected (README, C3): the guest sees no I/O error.
The domain comes from `virsh create`. --restore takes it from `virsh restore`, and --hot-plug attaches the disk to a running domain.
The secondary is paused for 0.4 s before the primary gets SIGKILL, so that a write is unanswered: an idle connection survives. --sigterm uses 5 plain restarts instead, which this light load passes.
--control starts the domain with `vms start`. Exit status: 1 if the guest sees an I/O error, 0 if not, 2 on a setup error.
"""
import re
import signal
import time

from hook_harness import HookPair, convert_to_linux, list_writing_volumes, read_guest_state, run_virsh

from pair_harness import log_event, record_violation, run_main, wait_until


def run_scenario(*options):
    pair = HookPair("libvirt-domains")
    node = pair.a
    pair.define_vm("web")
    convert_to_linux(pair, "web")
    disk = node.run_command("volume", "xml", "web", "--nbd").stdout
    path = f"{node.definition_directory}/web.xml"
    template = re.sub(r"<disk.*</disk>", "@DISK@", open(path).read(), flags=re.S).replace("q35", "pc")
    with open(path, "w") as file:
        file.write(template.replace("@DISK@", "" if "--hot-plug" in options else disk))
    if "--control" in options or "--restore" in options or "--hot-plug" in options:
        node.run_command("vms", "start", "web")
    else:
        run_virsh(node, "create", path)
    if "--hot-plug" in options:
        with open("/run/disk.xml", "w") as file:
            file.write(disk)
        run_virsh(node, "attach-device", "web", "/run/disk.xml")
    wait_until(lambda: list_writing_volumes(node, ["web"]), 60, "the guest writes")
    if "--restore" in options:
        run_virsh(node, "save", "web", "/run/web.save")
        run_virsh(node, "restore", "/run/web.save")
        wait_until(lambda: list_writing_volumes(node, ["web"]), 30, "the restored guest writes")
    initial_error_count = read_guest_state(node, "web")[1]
    for _ in range(5 if "--sigterm" in options else 1):
        if "--sigterm" in options:
            node.stop_process()
        else:
            pair.b.process.send_signal(signal.SIGSTOP)
            time.sleep(0.4)
            node.kill_process()
            pair.b.process.send_signal(signal.SIGCONT)
        node.start_process()
        if pair.wait_in_sync() is not node:
            raise RuntimeError("the restart caused a failover")
        wait_until(lambda: list_writing_volumes(node, ["web"]), 30, "the guest writes after the restart")
    error_count = read_guest_state(node, "web")[1] - initial_error_count
    log_event(f"error_count={error_count}")
    if error_count:
        record_violation(f"expected 0 I/O errors in the guest, got {error_count}")


run_main(run_scenario)
