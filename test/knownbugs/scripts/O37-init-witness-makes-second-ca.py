#!/usr/bin/python3
"""`init witness` is repeated after ca/ was moved away. It must not make a second CA beside the certificates of the first."""
import os
import shutil
import subprocess
import tempfile

from pair_harness import TWINDISK, cleanup_actions, record_violation, run_main


def run_scenario():
    directory = tempfile.mkdtemp()
    cleanup_actions.append(lambda: shutil.rmtree(directory))
    command = [TWINDISK, "init", "witness", "127.0.0.1"]
    subprocess.run(command, cwd=directory, check=True)
    ca_directory = f"{directory}/twindisk-fleet/ca"
    os.rename(ca_directory, f"{directory}/moved")
    if subprocess.run(command, cwd=directory).returncode == 0 and os.path.exists(ca_directory):
        record_violation("the repeated command has made a second CA")


run_main(run_scenario)
