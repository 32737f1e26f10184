#!/usr/bin/python3
"""Both data directories run out of inodes, and keep most of their bytes free. A guest writes to a thick volume.

Its writes must succeed, as they do when the bytes run out. --control fills the bytes instead of the inodes.
Requires root and e2fsprogs. Exit status: 1 = the bug shows, 0 = it does not, 2 = set-up error.
"""
import ctypes

from pair_harness import MIB, Pair, log_event, poll_until, record_violation, run_main
from stress_harness import Probe, attach_loop_device, describe_status, mount_filesystem, run_shell

CLONE_NEWNS, LOAD_DURATION = 0x20000, 45


def run_scenario(*arguments):
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_shell("mount --make-rprivate /")
    pair = Pair(is_started=False)
    for node in pair.nodes:
        device = attach_loop_device(f"{pair.directory}/{node.name}.ext4", 200 * MIB)
        run_shell(f"mkfs.ext4 -q -m0 -b 4096 -N 256 {device}")
        node.data_directory = f"{pair.directory}/{node.name}"
        mount_filesystem(device, node.data_directory)
        run_shell(f"mv {node.directory}/metadata {node.data_directory}/")
        node.set_setting("data_directory", node.data_directory)
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync().run_command("volume", "create", "vm", "--size", 64 * MIB)
    fill_command = "dd if=/dev/zero of=filler bs=4k conv=fsync" if "--control" in arguments else "touch $(seq -f filler%g 400)"
    for node in pair.nodes:
        run_shell(f"cd {node.data_directory} && {fill_command}", check=False)
    log_event(run_shell(f"df --output=avail,iavail {pair.a.data_directory} | xargs") + f"; status: {describe_status(pair.a)}")
    probe = Probe(pair, "vm", interval=0, block_count=16384)
    poll_until(lambda: probe.error_count > 50, LOAD_DURATION)
    statistics = probe.collect_statistics()
    log_event(f"guest: {statistics}")
    if statistics["errors"]:
        record_violation(f"{statistics['errors']} writes to a thick volume failed: {[describe_status(node) for node in pair.nodes]}")


run_main(run_scenario)
