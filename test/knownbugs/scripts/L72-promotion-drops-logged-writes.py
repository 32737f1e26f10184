#!/usr/bin/python3
"""`promote --force` drops the logged writes of a sole node whose target blocks are unreadable, although writing them would heal the sectors.

A sole node loses power directly after 8 flushed writes, which only its group log holds. Its metadata directory is copied file by file,
as to a new disk, so it needs `promote --force`. The old content of the 8 blocks is unreadable until the promotion has ended.

Expected: the 8 writes are replayed, as they are without the read errors (--control).
Requires root, gcc, libfuse3-dev, and fault_directory.py beside it.
"""
import os
import shutil
import subprocess
import time

from fault_directory import READ, FaultDirectory
from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, log_event, read_image_versions, run_main, wait_until


def run_scenario(*flags):
    pair, indexes = Pair(), range(100, 108)
    node, disk = pair.a, FaultDirectory(pair.directory, "a")
    path = f"{disk.path}/vm.img"
    open(path, "w").close()
    node.run_command("volume", "create", "vm", "--size", 8 * MIB, "--path-a", path)
    node.write_blocks("old", range(256))
    pair.b.stop_process()
    node.wait_degraded()
    time.sleep(2)
    node.write_blocks("new", indexes)
    node.kill_process()
    if read_image_versions(path, indexes) != {"old": len(indexes)}:
        raise RuntimeError("the write-back has preceded the power loss")
    shutil.rmtree(f"{node.directory}/volatile")
    metadata = f"{node.data_directory}/metadata"
    subprocess.run(["cp", "-r", metadata, metadata + ".copy"], check=True)
    os.rename(metadata, metadata + ".original")
    os.rename(metadata + ".copy", metadata)
    if "--control" not in flags:
        disk.set_rule(0, READ, "vm.img", indexes.start * BLOCK_SIZE, indexes.stop * BLOCK_SIZE, heals_on_write=True)
    node.start_process()
    wait_until(
        lambda: any("copied" in problem for problem in node.get_status().get("problems") or []), 10, "a finds that its metadata was copied"
    )
    wait_until(lambda: node.run_command("promote", "--force", "--yes", check=False).returncode == 0, 40, "the promotion succeeds")
    disk.clear_rules()
    log_event(
        f"after the promotion: reports={node.list_reports()} quarantine bytes={node.count_quarantine_bytes()} image={read_image_versions(path, indexes)}"
    )
    check_versions(node, indexes, "new")
    pair.b.start_process()
    wait_until(lambda: pair.b.get_status().get("replica") == "diverged", 30, "b is diverged")
    pair.b.run_command("rejoin", "--discard-local-writes", "--yes")
    wait_until(lambda: node.get_status()["state"] == "in-sync", 40, "in-sync")
    check_versions(node, indexes, "new")
    log_event(f"reports={[report for report in node.list_reports() if not report[5]]}")


run_main(run_scenario)
