#!/usr/bin/python3
"""A VM writes on a. After a switchover, another client overwrites the block on b. After a second switchover, the stale VM reconnects to a, and writes.
The argument selects the VM.

proxy: QEMU on NBD, behind a proxy. --control connects it directly.
vhost: a vhost-user client that reads the configuration on each connection, and keeps no in-flight region. --control omits its reconnection.
Expected (promise 6): the stale VM's write fails.
"""
import socket
import struct
import subprocess
import threading

from pair_harness import BLOCK_SIZE, MIB, Pair, cleanup_actions, log_event, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL
from vhost_client import DATA_OFFSET, WRITE, VhostClient


def copy_stream(source, target):
    try:
        while data := source.recv(1 << 16):
            target.sendall(data)
    except OSError:
        pass
    for endpoint in (source, target):
        try:
            endpoint.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def forward_connections(listener, target_path):
    while True:
        client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
        server.connect(target_path)
        for endpoints in ((client, server), (server, client)):
            threading.Thread(target=copy_stream, args=endpoints, daemon=True).start()


def start_qemu(pair):
    """Start QEMU on a's export, and return a function that fills block 0 with one byte."""
    socket_path = f"{pair.a.directory}/nbd.sock"
    if not IS_CONTROL:
        listener = socket.create_server(f"{pair.directory}/proxy.sock", family=socket.AF_UNIX)
        threading.Thread(target=forward_connections, args=(listener, socket_path), daemon=True).start()
        socket_path = listener.getsockname()
    drive = f"if=none,id=disk,driver=nbd,server.type=unix,server.path={socket_path},export=vm,reconnect-delay=5"
    command = ["qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio", "-drive", drive]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
    cleanup_actions.append(process.kill)
    return lambda value: process.stdin.write(f'qemu-io disk "write -P {value} 0 4k"\n'.encode())


def write_over_vhost(pair, value):
    client = VhostClient(f"{pair.a.directory}/vhost/vm.sock")
    client.control[DATA_OFFSET : DATA_OFFSET + BLOCK_SIZE] = bytes([value]) * BLOCK_SIZE
    client.run_request(WRITE, 0, [(DATA_OFFSET, BLOCK_SIZE)], timeout=5)
    return client


def has_byte(path, value):
    with open(path, "rb") as image:
        return image.read(BLOCK_SIZE) == bytes([value]) * BLOCK_SIZE


def run_scenario(client_kind="proxy"):
    pair = Pair()
    paths = pair.create_volume(16 * MIB)
    write_byte = start_qemu(pair) if client_kind == "proxy" else lambda value: write_over_vhost(pair, value)
    first_connection = write_byte(1)
    wait_until(lambda: has_byte(paths[1], 1), 20, "the VM's first write")
    pair.a.run_command("switchover")
    pair.wait_in_sync().write_blocks("new", [0])
    pair.b.run_command("switchover")
    pair.wait_in_sync()
    del first_connection
    if client_kind == "proxy" or not IS_CONTROL:
        try:
            write_byte(2)
        except (OSError, struct.error) as error:
            log_event(f"the stale VM was refused: {error}")
    if poll_until(lambda: has_byte(paths[0], 2), 12):
        record_violation("a stale VM overwrote the block of a later client")


run_main(run_scenario)
