"""Steps that several scripts share. Requires root."""
import ctypes
import glob
import os
import shutil
import signal
import subprocess
import sys

from pair_harness import log_event

IS_CONTROL = "--control" in sys.argv
if IS_CONTROL:
    sys.argv.remove("--control")


def enter_mount_namespace():
    """Make all later mounts private. Call it before the first thread starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(0x20000):  # CLONE_NEWNS
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_shell("mount --make-rprivate /")


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def clear_run_directory(*daemons):
    """Remove the state that a reboot removes."""
    for daemon in daemons:
        shutil.rmtree(f"{daemon.directory}/volatile", ignore_errors=True)


def kill_fd_store(node):
    """Stop node's daemon with SIGSTOP, so that it cannot replace its fd-store, and kill the fd-store."""
    child_pids = [int(pid) for path in glob.glob(f"/proc/{node.process.pid}/task/*/children") for pid in open(path).read().split()]
    (pid,) = [pid for pid in child_pids if "fd-store" in open(f"/proc/{pid}/cmdline").read()]
    node.process.send_signal(signal.SIGSTOP)
    os.kill(pid, signal.SIGKILL)


def is_healthy(node):
    return node.run_command("status", "--check", check=False).returncode == 0


def log_status(node):
    status = node.get_status()
    if not status:
        return log_event(f"{node.name} does not answer; last log line: {node.read_log().splitlines()[-1][:400]}")
    fields = {key: status[key] for key in ("state", "replica", "serving", "can_fail_over", "problems", "warnings")}
    log_event(f"{node.name}: {fields} healthy={is_healthy(node)} reports={node.list_reports()[:3]}")
