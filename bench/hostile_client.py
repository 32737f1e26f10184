#!/usr/bin/env python3
"""Misbehaves on one NBD export until it is killed. hostile.sh runs it.

Usage: hostile_client.py SOCKET EXPORT flushes|trims|zeroings|unread-replies
"""
import itertools
import socket
import struct
import sys
import threading

REQUEST_MAGIC, REPLY_SIZE = 0x25609513, 16
READ, WRITE, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 3, 4, 6
NO_HOLE = 2
CONNECTION_COUNT, QUEUE_DEPTH, GIB = 4, 32, 1 << 30


def open_export(path, name):
    """Returns a connection in its transmission phase, and the export's size."""
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(path)
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
    size, _ = struct.unpack(">QH", connection.recv(10, socket.MSG_WAITALL))
    return connection, size


def pack_request(command, offset=0, length=0, flags=0):
    return struct.pack(">IHHQQI", REQUEST_MAGIC, flags, command, 0, offset, length)


def list_requests(behavior, size):
    """Returns the requests that each connection repeats."""
    if behavior == "flushes":
        writes = [pack_request(WRITE, index << 20, 4096) + b"\1" * 4096 for index in range(QUEUE_DEPTH)]
        return [request for write in writes for request in (write, pack_request(FLUSH))]
    if behavior == "unread-replies":
        return [pack_request(READ, 0, 128 << 10)]
    command, flags = {"trims": (TRIM, 0), "zeroings": (WRITE_ZEROES, NO_HOLE)}[behavior]
    return [pack_request(command, offset, min(GIB, size - offset), flags) for offset in range(0, size, GIB)]


def run_connection(path, name, behavior):
    connection, size = open_export(path, name)
    requests = list_requests(behavior, size)
    for count, request in enumerate(itertools.cycle(requests)):
        if count >= min(QUEUE_DEPTH, len(requests)) and behavior != "unread-replies":
            connection.recv(REPLY_SIZE, socket.MSG_WAITALL)
        connection.sendall(request)


for _ in range(CONNECTION_COUNT):
    threading.Thread(target=run_connection, args=sys.argv[1:4]).start()
