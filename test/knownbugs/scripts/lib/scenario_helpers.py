"""Steps that several scripts share. Requires root."""
import ctypes
import glob
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile

from pair_harness import BLOCK_SIZE, cleanup_actions, log_event, make_block, wait_until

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


def mount_image(image_path, mount_point):
    os.makedirs(mount_point, exist_ok=True)
    run_shell(f"mount -o loop {image_path} {mount_point}")
    cleanup_actions.insert(1, lambda: subprocess.run(["umount", "-q", "-l", mount_point]))


def clear_run_directory(*nodes):
    """Remove the state that a reboot removes."""
    for node in nodes:
        shutil.rmtree(f"{node.directory}/volatile", ignore_errors=True)


def cut_power(pair):
    """Stop both daemons at the same time, kill them, and clear their run directories."""
    for node in pair.nodes:
        node.process.send_signal(signal.SIGSTOP)
    pair.signal_nodes(signal.SIGKILL)
    clear_run_directory(*pair.nodes)


def restore_in_place(source_directory, target_directory):
    """Restore the files' contents and keep their inodes, as a block-level restore does."""
    for root, _, names in os.walk(target_directory):
        for name in names:
            if not os.path.exists(os.path.join(source_directory, os.path.relpath(root, target_directory), name)):
                os.remove(os.path.join(root, name))
    run_shell(f"cp -r --sparse=always {source_directory}/. {target_directory}/")


def write_file_blocks(path, version, indexes):
    with open(path, "r+b") as file:
        for index in indexes:
            os.pwrite(file.fileno(), make_block(version, index), index * BLOCK_SIZE)
        os.fsync(file.fileno())


def list_surviving_indexes(pair, paths, version, indexes):
    """Return the indexes whose content of version is in one of paths, or in a quarantine."""
    surviving = set()
    for path in paths:
        with open(path, "rb") as file:
            surviving.update(i for i in indexes if os.pread(file.fileno(), BLOCK_SIZE, i * BLOCK_SIZE) == make_block(version, i))

    def add_range(name, file):
        index = int(re.search(r"offset-(\d+)", name)[1]) // BLOCK_SIZE
        while data := file.read(BLOCK_SIZE):
            if data == make_block(version, index):
                surviving.add(index)
            index += 1

    for node in pair.nodes:
        for path in glob.glob(f"{node.data_directory}/metadata/quarantine/*"):
            if path.endswith(".tar"):
                with tarfile.open(path) as archive:
                    for member in archive:
                        add_range(member.name, archive.extractfile(member))
            elif path.endswith(".bin"):
                add_range(path, open(path, "rb"))
    return surviving


def is_healthy(node):
    return node.run_command("status", "--check", check=False).returncode == 0


def log_status(node):
    status = node.get_status()
    if not status:
        return log_event(f"{node.name} does not answer; last log line: {node.read_log().splitlines()[-1][:400]}")
    fields = {key: status[key] for key in ("state", "replica", "serving", "can_fail_over", "problems", "warnings")}
    log_event(f"{node.name}: {fields} healthy={is_healthy(node)} reports={node.list_reports()[:3]}")


def force_promotion(node):
    wait_until(node.get_status, 15, f"{node.name} answers")
    node.run_command("promote", "--force", "--yes")
    node.wait_serving()
