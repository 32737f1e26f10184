#!/usr/bin/python3
"""qemu-img copies a snapshot through a forwarded socket. Meanwhile the snapshot is deleted, and created again under the same name.

Expected (docs/backups.md): "If the copying tool succeeds, the backup is right". --control connects qemu-img directly.
Argument: qemu-img's reconnect-delay in seconds.
"""
import socket
import subprocess
import threading
import time

from pair_harness import MIB, Pair, cleanup_actions, log_event, read_image_versions, record_violation, run_main
from scenario_helpers import IS_CONTROL


def forward_socket(listener, target_path):
    def copy_stream(source, target):
        try:
            while data := source.recv(1 << 18):
                target.sendall(data)
        except OSError:
            pass
        for endpoint in (source, target):
            try:
                endpoint.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    while True:
        client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
        server.connect(target_path)
        for endpoints in ((client, server), (server, client)):
            threading.Thread(target=copy_stream, args=endpoints, daemon=True).start()


def run_scenario(reconnect_delay="10"):
    pair, indexes = Pair(), range(8192)
    pair.create_volume(32 * MIB)
    pair.a.write_blocks("first", indexes)
    pair.a.run_command("volume", "snapshot", "create", "vm", "nightly")
    pair.a.write_blocks("second", indexes)
    socket_path, backup_path = f"{pair.a.directory}/nbd.sock", f"{pair.directory}/backup.raw"
    if not IS_CONTROL:
        listener = socket.create_server(f"{pair.directory}/forwarded.sock", family=socket.AF_UNIX)
        threading.Thread(target=forward_socket, args=(listener, socket_path), daemon=True).start()
        socket_path = listener.getsockname()
    source = f"driver=nbd,server.type=unix,server.path={socket_path},export=vm@nightly,reconnect-delay={reconnect_delay}"
    process = subprocess.Popen(["qemu-img", "convert", "-m", "1", "-r", "4M", "-O", "raw", "--image-opts", source, backup_path])
    cleanup_actions.append(process.kill)
    time.sleep(2.2)
    pair.a.run_command("volume", "snapshot", "delete", "vm", "nightly")
    pair.a.run_command("volume", "snapshot", "create", "vm", "nightly")
    exit_status = process.wait(40)
    versions = read_image_versions(backup_path, indexes)
    log_event(f"qemu-img: exit status {exit_status}; backup={versions}")
    if exit_status == 0 and len(versions) > 1:
        record_violation(f"qemu-img succeeded with a mixture of two snapshots: {versions}")


run_main(run_scenario)
