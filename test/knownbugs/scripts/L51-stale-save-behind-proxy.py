#!/usr/bin/python3
"""A guest behind an NBD proxy writes block 0, and is saved. A tool then writes that block. The VM is restored, and writes it again.

Expected (promise 6): the restored VM is refused, and the tool's block stays. --control connects directly, with save IDs.
"""
import contextlib
import re
import socket
import threading

from guest_vm import Guest, build_initramfs, build_vmstate_arguments
from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL

GUEST_SCRIPT = 'while :; do echo stale | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct && echo "synced $name"; read name; done'


def copy_stream(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def forward_connections(listener, socket_path):
    while True:
        client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
        server.connect(socket_path)
        for endpoints in ((client, server), (server, client)):
            threading.Thread(target=copy_stream, args=endpoints, daemon=True).start()


def build_disk_arguments(node):
    socket_path = f"{node.directory}/nbd.sock"
    if IS_CONTROL:
        return ["-drive", f"if=virtio,format=raw,file=nbd+unix:///vm?socket={socket_path}", *build_vmstate_arguments(node.directory)]
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=forward_connections, args=(listener, socket_path), daemon=True).start()
    export_name = re.search(r"vm~\w+", node.run_command("volume", "attach", "vm").stdout)[0]
    return ["-drive", f"if=virtio,format=raw,file=nbd://127.0.0.1:{listener.getsockname()[1]}/{export_name}"]


def run_scenario():
    pair = Pair()
    pair.create_volume(16 * MIB)
    save_path = f"{pair.directory}/saved"
    arguments = (pair.directory, build_initramfs(pair.directory, GUEST_SCRIPT), build_disk_arguments(pair.a))
    guest = Guest(*arguments)
    guest.wait_for_line("synced")
    guest.save_state(save_path)
    pair.a.write_blocks("new", [0])
    guest = Guest(*arguments, save_path)
    with contextlib.suppress(OSError, ValueError):  # A QEMU whose restore is refused closes its monitor.
        guest.resume_restored()
        guest.send_line("again")
        poll_until(lambda: guest.find_line("synced again"), 60)
    guest.kill_process()
    if pair.a.count_differing_blocks("new", [0]):
        record_violation("the restored VM has overwritten the later flushed write")


run_main(run_scenario)
