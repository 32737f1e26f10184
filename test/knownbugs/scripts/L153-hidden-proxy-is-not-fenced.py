#!/usr/bin/python3
"""QEMU writes through an NBD proxy with one process per connection, as sshd has. The nodes cannot see those processes (hidepid=2).
After a switchover, another client overwrites the block. After a second switchover, the stale VM writes.

Expected (promise 6): the stale VM's write fails. --control mounts /proc with hidepid=0.
"""
import os
import subprocess

from pair_harness import cleanup_actions, poll_until, record_violation, run_main, wait_until
from proxy_steps import has_byte, start_qemu
from scenario_helpers import IS_CONTROL
from unprivileged_pair import create_unprivileged_pair

PROXY_SOURCE = """
import os, select, signal, socket, sys
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
listener = socket.create_server(sys.argv[1], family=socket.AF_UNIX)
while True:
    client = listener.accept()[0]
    if os.fork() == 0:
        server = socket.socket(socket.AF_UNIX)
        server.connect(sys.argv[2])
        while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 16):
            (server if source is client else client).sendall(data)
        os._exit(0)
    client.close()
"""


def run_scenario():
    pair = create_unprivileged_pair(hidepid=0 if IS_CONTROL else 2)
    paths, proxy_path = pair.create_volume("16M"), f"{pair.directory}/proxy.sock"
    cleanup_actions.append(subprocess.Popen(["/usr/bin/python3", "-c", PROXY_SOURCE, proxy_path, f"{pair.a.directory}/nbd.sock"]).kill)
    wait_until(lambda: os.path.exists(proxy_path), 5, "the proxy listens")
    process = start_qemu(proxy_path)
    process.stdin.write(b'qemu-io disk "write -P 1 0 4k"\n')
    wait_until(lambda: has_byte(paths[1], 1), 20, "the VM's first write")
    pair.a.run_command("switchover")
    pair.wait_in_sync().write_blocks("new", [0])
    pair.b.run_command("switchover")
    pair.wait_in_sync()
    process.stdin.write(b'qemu-io disk "write -P 2 0 4k"\n')
    if poll_until(lambda: has_byte(paths[0], 2), 8):
        record_violation("a stale VM overwrote the flushed block of a later client")


run_main(run_scenario)
