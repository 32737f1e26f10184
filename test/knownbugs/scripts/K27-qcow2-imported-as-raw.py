#!/usr/bin/python3
"""A qcow2 file is imported with `--format raw`.

Expected: the import is refused until the operator confirms the format. --control passes `--format qcow2`.
"""
from pair_harness import Pair, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL, run_shell


def run_scenario():
    pair = Pair()
    source_path = f"{pair.directory}/disk.qcow2"
    run_shell(f"qemu-img create -q -f qcow2 {source_path} 16M && qemu-io -c 'write -q -P 1 0 1M' {source_path}")
    result = pair.a.run_command("volume", "import", "vm", source_path, "--format", "qcow2" if IS_CONTROL else "raw", check=False)
    log_event(f"exit status {result.returncode}: {result.stderr!r}")
    if result.returncode == 0 and bytes(pair.a.open_export().pread(4, 0)) == b"QFI\xfb":
        record_violation("the volume holds the qcow2 container, and the import exited with 0")


run_main(run_scenario)
