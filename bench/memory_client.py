#!/usr/bin/env python3
"""Makes a node map all memory of one vhost-user guest on each socket, prints "ready", and waits. restarts.sh runs it.

Usage: memory_client.py MEMORY_GIB SOCKET...
All guests share one memory file, so that they fit a small machine. The node's page tables are as large as with separate ones.
"""
import mmap
import os
import select
import signal
import socket
import struct
import sys

SET_FEATURES, SET_OWNER, SET_MEM_TABLE, SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE = 2, 3, 5, 8, 9, 10
SET_VRING_KICK, SET_VRING_CALL, SET_PROTOCOL_FEATURES, SET_VRING_ENABLE, GET_CONFIG = 12, 13, 16, 18, 24
CONFIG_PROTOCOL_FEATURE, MESSAGE_HEADER_SIZE = 1 << 9, 12
FEATURES = 1 << 32 | 1 << 30 | 1 << 9 | 1 << 2  # VERSION_1, PROTOCOL_FEATURES, FLUSH and SEG_MAX
WRITE_REQUEST, HAS_NEXT, IS_WRITABLE = 1, 1, 2
# The queue has a memory region of its own, which starts with the descriptors.
QUEUE_SIZE, AVAILABLE_OFFSET, USED_OFFSET, HEADER_OFFSET, STATUS_OFFSET, QUEUE_REGION_SIZE = 256, 4096, 8192, 12288, 12320, 16384
MEMORY_ADDRESS, USER_ADDRESS = 1 << 30, 1 << 40
# A read fault maps the surrounding FAULT_AROUND_BYTES, so one sector of each such range suffices.
FAULT_AROUND_BYTES, SECTOR_SIZE, SEGMENT_COUNT = 64 << 10, 512, 120


class Guest:
    """A synchronous vhost-user-blk client with one queue."""

    def __init__(self, socket_path, memory_fd):
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.connect(socket_path)
        queue_fd = os.memfd_create("queue")
        os.ftruncate(queue_fd, QUEUE_REGION_SIZE)
        self.queue, self.request_count = mmap.mmap(queue_fd, QUEUE_REGION_SIZE), 0
        self.kick_fd, self.call_fd = os.eventfd(0), os.eventfd(0)
        regions = [(0, QUEUE_REGION_SIZE), (MEMORY_ADDRESS, os.fstat(memory_fd).st_size)]
        table = b"".join(struct.pack("<QQQQ", address, size, USER_ADDRESS + address, 0) for address, size in regions)
        self.send_message(SET_PROTOCOL_FEATURES, struct.pack("<Q", CONFIG_PROTOCOL_FEATURE))
        self.send_message(SET_OWNER)
        capacity_query = struct.pack("<IIIQ", 0, 8, 0, 0)
        self.send_message(GET_CONFIG, capacity_query)  # The node refuses a new VM that does not read the configuration.
        self.connection.recv(MESSAGE_HEADER_SIZE + len(capacity_query), socket.MSG_WAITALL)
        self.send_message(SET_FEATURES, struct.pack("<Q", FEATURES))
        self.send_message(SET_MEM_TABLE, struct.pack("<II", len(regions), 0) + table, [queue_fd, memory_fd])
        self.send_message(SET_VRING_NUM, struct.pack("<II", 0, QUEUE_SIZE))
        self.send_message(SET_VRING_BASE, struct.pack("<II", 0, 0))
        self.send_message(SET_VRING_ADDR, struct.pack("<IIQQQQ", 0, 0, USER_ADDRESS, USER_ADDRESS + USED_OFFSET, USER_ADDRESS + AVAILABLE_OFFSET, 0))
        self.send_message(SET_VRING_CALL, bytes(8), [self.call_fd])
        self.send_message(SET_VRING_KICK, bytes(8), [self.kick_fd])
        self.send_message(SET_VRING_ENABLE, struct.pack("<II", 0, 1))

    def send_message(self, kind, payload=b"", fds=()):
        socket.send_fds(self.connection, [struct.pack("<III", kind, 1, len(payload)) + payload], fds)

    def write_sectors(self, addresses):
        """Writes the sectors at addresses to the start of the volume, and returns the request's status."""
        descriptors = [(HEADER_OFFSET, 16, HAS_NEXT), *((address, SECTOR_SIZE, HAS_NEXT) for address in addresses), (STATUS_OFFSET, 1, IS_WRITABLE)]
        for index, descriptor in enumerate(descriptors):
            struct.pack_into("<QIHH", self.queue, 16 * index, *descriptor, index + 1)
        struct.pack_into("<IIQ", self.queue, HEADER_OFFSET, WRITE_REQUEST, 0, 0)
        self.request_count = (self.request_count + 1) & 0xFFFF
        struct.pack_into("<H", self.queue, AVAILABLE_OFFSET + 2, self.request_count)
        os.eventfd_write(self.kick_fd, 1)
        while struct.unpack_from("<H", self.queue, USED_OFFSET + 2)[0] != self.request_count:
            readable, _, _ = select.select([self.call_fd, self.connection], [], [])
            if self.connection in readable:
                raise ConnectionError("the node has closed the connection")
            os.eventfd_read(self.call_fd)
        return self.queue[STATUS_OFFSET]


def create_memory(size_bytes):
    memory_fd, zeros = os.memfd_create("guest"), bytes(1 << 24)
    for offset in range(0, size_bytes, len(zeros)):
        os.pwrite(memory_fd, zeros, offset)
    return memory_fd


def main(memory_gib, *socket_paths):
    memory_bytes = int(memory_gib) << 30
    memory_fd = create_memory(memory_bytes)
    addresses = range(MEMORY_ADDRESS, MEMORY_ADDRESS + memory_bytes, FAULT_AROUND_BYTES)
    guests = {path: Guest(path, memory_fd) for path in socket_paths}
    for path, guest in guests.items():
        for first in range(0, len(addresses), SEGMENT_COUNT):
            status = guest.write_sectors(addresses[first:first + SEGMENT_COUNT])
            if status != 0:
                sys.exit(f"a write to {path} has status {status}, expected 0")
    print("ready", flush=True)
    signal.pause()


if __name__ == "__main__":
    main(*sys.argv[1:])
