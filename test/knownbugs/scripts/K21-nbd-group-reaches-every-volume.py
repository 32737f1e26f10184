#!/usr/bin/python3
"""A user who has only the group of the NBD socket, as QEMU's user must for NBD disks, opens another customer's volume.

Expected: it cannot read that volume. --control gives the user another group.
"""
import os
import subprocess

from pair_harness import MIB, Pair, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL

USER_ID, SOCKET_GROUP_ID = 61234, 61235


def run_scenario():
    pair = Pair(is_started=False)
    for directory in (pair.directory, f"{pair.directory}/pair0"):
        os.chmod(directory, 0o751)
    os.chown(pair.a.directory, -1, SOCKET_GROUP_ID)
    os.chmod(pair.a.directory, 0o2751)  # The sockets inherit the group.
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    pair.create_volume(16 * MIB, "customer")
    pair.a.write_blocks("secret", [0], "customer")
    command = ["qemu-io", "-r", "-f", "raw", "-c", "read -v 0 16", f"nbd+unix:///customer?socket={pair.a.directory}/nbd.sock"]
    result = subprocess.run(
        command,
        user=USER_ID,
        group=USER_ID if IS_CONTROL else SOCKET_GROUP_ID,
        extra_groups=[],
        cwd="/",
        capture_output=True,
        text=True,
        timeout=30,
    )
    log_event(result.stdout + result.stderr)
    if "secret" in result.stdout:
        record_violation("a member of the NBD socket's group has read another customer's volume")


run_main(run_scenario)
