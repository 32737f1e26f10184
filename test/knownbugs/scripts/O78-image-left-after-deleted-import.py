#!/usr/bin/python3
"""The secondary is killed as an import begins, after it has created the image and before its catalog lists the volume. The volume is deleted.

Expected: once the secondary has returned, it has no image of that volume. --control kills it after the import.
"""
import os
import subprocess

from fault_directory import SYNC, create_fault_pair, wait_healthy
from pair_harness import MIB, TWINDISK, cleanup_actions, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def run_scenario():
    pair = create_fault_pair()
    source_path, image_path = f"{pair.directory}/source.raw", pair.b.get_image_path()
    with open(source_path, "wb") as source:
        source.write(b"x" * MIB)
    if not IS_CONTROL:
        pair.b.disk.set_rule(0, SYNC, "catalog", error=0, delay_ms=3000)
    command = subprocess.Popen([TWINDISK, "volume", "import", "vm", source_path, "--format", "raw", "--config", pair.a.config_path])
    cleanup_actions.append(command.kill)
    wait_until(
        lambda: command.poll() == 0 if IS_CONTROL else os.path.exists(image_path) and pair.b.disk.get_hit_count(),
        30,
        "b has created the image",
    )
    pair.b.kill_process()
    pair.b.disk.clear_rules()
    command.wait(60)
    pair.a.wait_degraded()
    if pair.a.get_status()["volumes"]:
        pair.a.run_command("volume", "delete", "vm")
    pair.b.start_process()
    wait_healthy(pair)
    if not poll_until(lambda: not os.path.exists(image_path), 10):
        record_violation(f"the image of the deleted volume stays on b, with the warnings {pair.b.get_status().get('warnings')}")


run_main(run_scenario)
