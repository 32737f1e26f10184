#!/usr/bin/python3
"""The nodes cannot see root's processes (hidepid=2). Root fills a volume whose name was used before, with the `qemu-img convert` of docs/reference/nbd.md.

Expected: the command succeeds. --control mounts /proc with hidepid=0.
"""
import subprocess

from pair_harness import MIB, record_violation, run_main
from scenario_helpers import IS_CONTROL, run_shell
from unprivileged_pair import create_unprivileged_pair


def run_scenario():
    pair = create_unprivileged_pair(hidepid=0 if IS_CONTROL else 2)
    pair.create_volume(16 * MIB)
    pair.a.run_command("volume", "delete", "vm")
    pair.create_volume(16 * MIB)
    uri, file_path = f"nbd+unix:///vm?socket={pair.a.directory}/nbd.sock", f"{pair.directory}/source.raw"
    run_shell(f"head -c {MIB} /dev/urandom >{file_path}")
    result = subprocess.run(["qemu-img", "convert", "-n", "-O", "raw", file_path, uri], capture_output=True, text=True, timeout=60)
    if result.returncode:
        record_violation(f"qemu-img exits with {result.returncode}: {' '.join(result.stderr.split())}")


run_main(run_scenario)
