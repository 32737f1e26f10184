#!/usr/bin/python3
"""A fleet that `init` has set up with host names. The first of two name servers stops answering; the second one works.

Every other program still resolves the names, after the resolver's timeout of 5 s. The pair must keep serving, and return to in-sync.

  primary    (default) restarts the primary's daemon
  secondary  restarts the secondary's daemon
  --control  leaves both name servers running

Runs in its own network and mount namespaces. Requires root and iproute2. Exit status: 1 = the bug shows, 0 = it does not, 2 = set-up error.
"""
import ctypes
import os
import shutil
import socket
import struct
import subprocess
import tempfile
import threading
import time

from stress_harness import Probe, describe_status, run_shell

from pair_harness import MIB, TWINDISK, Daemon, Pair, cleanup_actions, log_event, poll_until, record_violation, run_main

ADDRESSES = {"witness.fleet.test": "127.0.1.1", "a.fleet.test": "127.0.1.2", "b.fleet.test": "127.0.1.3"}
CLONE_NEWNS, CLONE_NEWNET, RECOVERY_TIMEOUT = 0x20000, 0x40000000, 60


class NameServer(threading.Thread):
    """Answers queries for the A records in ADDRESSES, unless is_silent is true."""

    def __init__(self, address):
        super().__init__(daemon=True)
        self.socket, self.is_silent = socket.socket(type=socket.SOCK_DGRAM), False
        self.socket.bind((address, 53))
        self.start()

    def run(self):
        while True:
            query, client = self.socket.recvfrom(1500)
            labels, offset = [], 12
            while length := query[offset]:
                labels.append(query[offset + 1 : offset + 1 + length].decode())
                offset += 1 + length
            address, is_a_query = ADDRESSES.get(".".join(labels)), query[offset + 1 : offset + 3] == b"\0\1"
            answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton(address) if address and is_a_query else b""
            if not self.is_silent:
                self.socket.sendto(
                    query[:2] + struct.pack(">5H", 0x8580 if address else 0x8583, 1, bool(answer), 0, 0) + query[12 : offset + 5] + answer,
                    client,
                )


class NamedPair(Pair):
    def __init__(self, directory):
        self.directory = directory
        for arguments in (["witness", "witness.fleet.test"], ["pair", "pair0", "a.fleet.test:7420", "b.fleet.test:7430"]):
            subprocess.run([TWINDISK, "init", *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)
        self.witness = Daemon("witness", "witness", f"{directory}/witness")
        self.nodes = self.a, self.b = [Daemon("node", name, f"{directory}/pair0/{name}") for name in "ab"]
        for daemon in (self.witness, *self.nodes):
            daemon.set_setting("data_directory", daemon.directory)
            daemon.set_setting("run_directory", daemon.directory)
            daemon.start_process()


def run_scenario(*arguments):
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS | CLONE_NEWNET) failed")
    directory = tempfile.mkdtemp(prefix="names-", dir=os.environ.get("TWINDISK_WORK", "/dev/shm"))
    cleanup_actions.append(lambda: shutil.rmtree(directory, ignore_errors=True))
    with open(f"{directory}/resolv.conf", "w") as file:
        file.write("nameserver 127.0.0.61\nnameserver 127.0.0.62\n")
    run_shell(f"mount --make-rprivate / && ip link set lo up && mount --bind {directory}/resolv.conf /etc/resolv.conf")
    first_server, _ = NameServer("127.0.0.61"), NameServer("127.0.0.62")
    pair = NamedPair(directory)
    primary = pair.wait_in_sync()
    pair.create_volume(16 * MIB)
    probe = Probe(pair, "vm")
    first_server.is_silent = "--control" not in arguments
    started_at = time.monotonic()
    log_event(
        f"the C library resolves b.fleet.test to {socket.gethostbyname('b.fleet.test')} in {time.monotonic() - started_at:.1f} s; status --check exits with "
        f"{primary.run_command('status', '--check', check=False).returncode}"
    )
    probe.collect_statistics()
    secondary = next(node for node in pair.nodes if node is not primary)
    node = secondary if "secondary" in arguments else primary
    node.stop_process()
    node.start_process()
    is_in_sync = poll_until(pair.is_in_sync, RECOVERY_TIMEOUT)
    time.sleep(1)
    log_event(f"guest: {probe.collect_statistics()}")
    for node in pair.nodes:
        log_event(f"{node.name}: {describe_status(node)}")
    if not is_in_sync:
        record_violation(
            f"the pair is not in sync {RECOVERY_TIMEOUT} s after a daemon restart, although the link, the witness and one name server work"
        )
        first_server.is_silent = False
        pair.wait_in_sync()
    elif is_in_sync is not primary:
        record_violation(f"the restart of a daemon caused a failover to {is_in_sync.name}")


run_main(run_scenario)
