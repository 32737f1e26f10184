#!/usr/bin/python3
# A sole node dies during `volume import`. The operator promotes the peer, repeats the import there, and a guest uses the volume.
# The first node rejoins. The finished volume must stay usable, and `import` must never change it.
# With --control, the first import finishes before its node dies.
import json
import os
import subprocess

import nbd

import pair_harness
from pair_harness import Pair, check_versions, cleanup_actions, log_event, make_block, poll_until, record_violation, run_main, wait_until


def get_volume_states(node):
    return {volume["name"]: volume["state"] for volume in json.loads(node.run_command("volume", "list", "--json").stdout)["volumes"]}


def run_scenario(*flags):
    pair, indexes = Pair(), range(100)
    source_path = f"{pair.directory}/source.raw"
    with open(source_path, "wb") as source:
        source.writelines(make_block("source", index) for index in range(32768))
    import_arguments = ["volume", "import", "vm", source_path, "--format", "raw", "--sparse"]
    pair.b.stop_process()
    pair.a.wait_degraded()
    command = subprocess.Popen(
        [pair_harness.TWINDISK, *import_arguments, "--config", pair.a.config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    cleanup_actions.append(command.kill)
    if "--control" in flags:
        command.wait(60)
    else:
        wait_until(lambda: os.path.exists(path := pair.a.get_image_path()) and os.stat(path).st_blocks, 10, "the import copies data")
    pair.a.kill_process()
    log_event(f"first import: exit status {command.wait(60)}")
    if bool(command.returncode) == ("--control" in flags):
        raise RuntimeError(f"unexpected exit status {command.returncode} of the first import")

    pair.b.start_process()
    wait_until(lambda: pair.b.run_command("promote", "--force", "--yes", check=False).returncode == 0, 40, "promote --force succeeds")
    pair.b.wait_serving()
    log_event("import on b: " + pair.b.run_command(*import_arguments).stdout.strip())
    pair.b.write_blocks("guest", indexes)

    pair.a.start_process()
    wait_until(lambda: pair.a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0, 40, "rejoin succeeds")
    primary = pair.wait_in_sync()
    primary.run_command("acknowledge")
    is_healthy = poll_until(lambda: primary.run_command("status", "--check", check=False).returncode == 0, 15)
    log_event(
        f"volume list: {get_volume_states(primary)}; status --check passes: {bool(is_healthy)}; warnings: {primary.get_status()['warnings']}"
    )
    try:
        check_versions(primary, indexes, "guest")
    except nbd.Error as error:
        record_violation(f"the finished volume cannot be attached: {error}")
    log_event("snapshot create: " + primary.run_command("volume", "snapshot", "create", "vm", "s", check=False).stderr.strip())
    log_event("resize: " + primary.run_command("volume", "resize", "vm", "--size", "256M", check=False).stderr.strip())
    result = primary.run_command(*import_arguments, check=False)
    log_event(f"repeated import: exit status {result.returncode} {result.stdout.strip()}")
    check_versions(primary, indexes, "guest")


run_main(run_scenario)
