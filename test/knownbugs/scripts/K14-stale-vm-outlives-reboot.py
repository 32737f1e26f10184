#!/usr/bin/python3
"""QEMU writes through an NBD proxy, as a VM on another host does. Node a fails and reboots, and another client overwrites the block on b.
After a switchover, the stale VM reconnects to a, and writes.

Expected (promise 6): the stale VM's write fails. --control restarts a's daemon without a reboot.
"""
import socket
import subprocess
import threading

from pair_harness import BLOCK_SIZE, MIB, Pair, cleanup_actions, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory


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
        if server.connect_ex(target_path):
            client.close()
            continue
        for endpoints in ((client, server), (server, client)):
            threading.Thread(target=copy_stream, args=endpoints, daemon=True).start()


def has_byte(path, value):
    with open(path, "rb") as image:
        return image.read(BLOCK_SIZE) == bytes([value]) * BLOCK_SIZE


def run_scenario():
    pair = Pair()
    paths = pair.create_volume(16 * MIB)
    listener = socket.create_server(f"{pair.directory}/proxy.sock", family=socket.AF_UNIX)
    threading.Thread(target=forward_connections, args=(listener, f"{pair.a.directory}/nbd.sock"), daemon=True).start()
    drive = f"if=none,id=disk,driver=nbd,server.type=unix,server.path={listener.getsockname()},export=vm,reconnect-delay=5"
    command = ["qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio", "-drive", drive]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
    cleanup_actions.append(process.kill)
    process.stdin.write(b'qemu-io disk "write -P 1 0 4k"\n')
    wait_until(lambda: has_byte(paths[1], 1), 20, "the VM's first write")
    pair.a.kill_process()
    pair.b.wait_degraded()
    pair.b.write_blocks("new", [0])
    if not IS_CONTROL:
        clear_run_directory(pair.a)
    pair.a.start_process()
    pair.wait_in_sync().run_command("switchover")
    pair.wait_in_sync()
    for _ in range(20):  # A write fails at once while QEMU waits between two attempts to reconnect.
        process.stdin.write(b'qemu-io disk "write -P 2 0 4k"\n')
        if poll_until(lambda: has_byte(paths[0], 2), 1):
            return record_violation("a stale VM overwrote the block of a later client")


run_main(run_scenario)
