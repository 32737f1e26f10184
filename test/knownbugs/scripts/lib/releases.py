"""Programs of released commits, which are built from the repository's history."""
import fcntl
import os
import subprocess
import tempfile

import pair_harness

CURRENT_PROGRAM = pair_harness.TWINDISK
COMMITS = {"0.3.0": "009fd02"}


def build_release(version):
    """Return the path of the program of version. The first call builds it in .cache."""
    output_directory = os.path.abspath(f".cache/releases/{COMMITS[version]}")
    os.makedirs(output_directory, exist_ok=True)
    program_path = f"{output_directory}/twindisk"
    with open(f"{output_directory}/lock", "w") as lock_file, tempfile.TemporaryDirectory() as source_directory:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not os.path.exists(program_path):
            archive = subprocess.run(["git", "archive", COMMITS[version]], stdout=subprocess.PIPE, check=True).stdout
            subprocess.run(["tar", "-x"], input=archive, cwd=source_directory, check=True)
            command = ["go", "build", "-trimpath", "-buildvcs=false", "-o", f"{program_path}.partial", "./cmd/twindisk"]
            subprocess.run(command, cwd=source_directory, env={**os.environ, "CGO_ENABLED": "0"}, check=True)
            os.rename(f"{program_path}.partial", program_path)
    return program_path


def select_release(version=None):
    """Make later commands and daemons use the program of version, or the current one if version is None."""
    pair_harness.TWINDISK = build_release(version) if version else CURRENT_PROGRAM
