#!/usr/bin/python3
"""A VM has an NBD root disk, and waits for a vhost-user socket that does not exist. Status reports it. The operator removes that disk from both definitions.

Expected (H4, O22): the problem stays while that process waits. --control leaves the definitions alone.
"""
import subprocess
import time

from hook_harness import HookPair, list_qemu_pids, list_writing_volumes, read_guest_state
from pair_harness import TWINDISK, log_event, record_violation, run_main, wait_until


def write_definitions(definitions):
    for path, text in definitions.items():
        with open(path, "w") as file:
            file.write(text)


def run_scenario(*options):
    pair = HookPair("qemu-vms")
    pair.define_vm("web")
    mixed_definitions, nbd_definitions = {}, {}
    for node in pair.nodes:
        path = f"{node.definition_directory}/web.args"
        text = open(path).read()
        nbd_definitions[path] = text[: text.index("-chardev")] + "-drive\nif=virtio,format=raw,file=nbd+unix:///web?socket=@NBD_SOCKET@\n"
        mixed_definitions[path] = nbd_definitions[path] + text[text.index("-chardev") :].replace(
            "@VHOST_DIRECTORY@/web", "@VHOST_DIRECTORY@/missing"
        )
    write_definitions(mixed_definitions)
    command = subprocess.Popen([TWINDISK, "vms", "start", "web", "--config", pair.a.config_path])
    wait_until(
        lambda: any("has started no disk" in problem for problem in pair.a.get_status()["problems"] or []),
        100,
        "status reports the waiting VM",
    )
    pair.log_health()
    if "--control" not in options:
        write_definitions(nbd_definitions)
    time.sleep(16)
    is_writing = list_writing_volumes(pair.a, ["web"])
    log_event(
        f"QEMU processes={list_qemu_pids(pair.a)}, guest state={read_guest_state(pair.a, 'web')}, `vms start` exit status={command.poll()}"
    )
    if pair.log_health() and not is_writing:
        record_violation("expected a problem for a VM that has never run, but the pair is healthy")


run_main(run_scenario)
