"""A UNIX socket proxy, and a QEMU that uses an NBD export through it."""
import socket
import subprocess
import threading

from pair_harness import BLOCK_SIZE, cleanup_actions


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


def start_proxy(pair, node):
    """Return the path of a socket that leads to the NBD socket of node."""
    listener = socket.create_server(f"{pair.directory}/proxy.sock", family=socket.AF_UNIX)

    def forward_connections():
        while True:
            client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
            if server.connect_ex(f"{node.directory}/nbd.sock"):
                client.close()
                continue
            for endpoints in ((client, server), (server, client)):
                threading.Thread(target=copy_stream, args=endpoints, daemon=True).start()

    threading.Thread(target=forward_connections, daemon=True).start()
    return listener.getsockname()


def start_qemu(socket_path, export_name="vm"):
    drive = f"if=none,id=disk,driver=nbd,server.type=unix,server.path={socket_path},export={export_name},reconnect-delay=5"
    command = ["qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-monitor", "stdio", "-drive", drive]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
    cleanup_actions.append(process.kill)
    return process


def has_byte(path, value):
    with open(path, "rb") as image:
        return image.read(BLOCK_SIZE) == bytes([value]) * BLOCK_SIZE
