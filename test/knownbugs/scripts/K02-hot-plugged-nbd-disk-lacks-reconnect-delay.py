#!/usr/bin/python3
"""Under libvirt before 9.2, an NBD disk is hot-plugged with another discard option than `volume xml --nbd` prints.
The daemon then restarts while a write is unanswered.

Expected (docs/guide/libvirt.md): the guest sees no I/O error. --control plugs the disk as it is printed.
"""
import re
import signal
import time

import hook_harness
from hook_harness import HookPair, convert_to_linux, list_writing_volumes, read_guest_state, run_virsh
from pair_harness import record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def run_scenario():
    # Without the disk, dd would create a regular file.
    hook_harness.LINUX_INIT = hook_harness.LINUX_INIT.replace(
        "while :; do", "until [ -b /dev/vda ]; do /busybox usleep 100000; done\nwhile :; do"
    )
    pair = HookPair("libvirt-domains", settings={"takeover_timeout": "10s"})
    node, definition_path = pair.a, f"{pair.a.definition_directory}/web.xml"
    pair.define_vm("web")
    convert_to_linux(pair, "web")
    disk = node.run_command("volume", "xml", "web", "--nbd").stdout
    definition = re.sub(r"<disk.*</disk>", "", open(definition_path).read(), flags=re.S).replace("q35", "pc")
    for path, text in (("/run/web.xml", definition), ("/run/disk.xml", disk if IS_CONTROL else disk.replace("unmap", "ignore"))):
        with open(path, "w") as file:
            file.write(text)
    with open(definition_path, "w") as file:
        file.write(definition.replace("</devices>", f"{disk}</devices>"))
    run_virsh(node, "create", "/run/web.xml")
    run_virsh(node, "attach-device", "web", "/run/disk.xml")
    wait_until(lambda: list_writing_volumes(node, ["web"]), 60, "the guest writes")
    time.sleep(11)  # on_check runs twice.
    initial_error_count = read_guest_state(node, "web")[1]
    pair.b.process.send_signal(signal.SIGSTOP)
    time.sleep(0.4)
    node.kill_process()
    pair.b.process.send_signal(signal.SIGCONT)
    node.start_process()
    node.wait_serving()
    wait_until(lambda: list_writing_volumes(node, ["web"]), 30, "the guest writes after the restart")
    if error_count := read_guest_state(node, "web")[1] - initial_error_count:
        record_violation(f"expected 0 I/O errors in the guest, got {error_count}")


run_main(run_scenario)
