"""A minimal synchronous vhost-user-blk client with one queue. It shares no code with the product."""

import mmap
import os
import socket
import struct

RING_SIZE, DESCRIPTOR_OFFSET, AVAILABLE_OFFSET, USED_OFFSET, HEADER_OFFSET, STATUS_OFFSET, DATA_OFFSET = (
    256,
    0,
    4096,
    8192,
    12288,
    12320,
    16384,
)
TABLE_OFFSET, CONTROL_SIZE, MEMORY_ADDRESS = 1 << 19, 1 << 20, 1 << 30
READ, WRITE, FLUSH, DISCARD, WRITE_ZEROES = 0, 1, 4, 11, 13


class VhostClient:
    """The ring has its own small region. memory_fd, if given, is mapped region_count times in a row, from MEMORY_ADDRESS."""

    def __init__(self, socket_path, memory_fd=None, region_count=1):
        self.socket, self.request_count = socket.socket(socket.AF_UNIX), 0
        self.socket.settimeout(20)
        self.socket.connect(socket_path)
        control_fd = os.memfd_create("ring")
        os.ftruncate(control_fd, CONTROL_SIZE)
        self.control = mmap.mmap(control_fd, CONTROL_SIZE)
        self.send_message(1)  # GET_FEATURES
        self.receive_reply()
        self.send_message(16, struct.pack("<Q", 1 << 9))  # SET_PROTOCOL_FEATURES: CONFIG
        self.send_message(3)  # SET_OWNER
        self.send_message(24, struct.pack("<III", 0, 60, 0) + bytes(60))  # GET_CONFIG
        self.config = self.receive_reply()[12:]
        self.send_message(2, struct.pack("<Q", 1 << 32 | 1 << 30 | 1 << 28 | 1 << 14 | 1 << 13 | 1 << 9 | 1 << 2))  # SET_FEATURES
        regions, fds = [(0, CONTROL_SIZE)], [control_fd]
        for index in range(region_count if memory_fd is not None else 0):
            regions.append((MEMORY_ADDRESS + index * os.fstat(memory_fd).st_size, os.fstat(memory_fd).st_size))
            fds.append(memory_fd)
        self.send_message(
            5,
            struct.pack("<II", len(regions), 0)
            + b"".join(struct.pack("<QQQQ", address, size, address + (1 << 40), 0) for address, size in regions),
            fds,
        )
        self.kick_fd, self.call_fd = os.eventfd(0, os.EFD_NONBLOCK), os.eventfd(0, os.EFD_NONBLOCK)
        self.send_message(8, struct.pack("<II", 0, RING_SIZE))  # SET_VRING_NUM
        self.send_message(10, struct.pack("<II", 0, 0))  # SET_VRING_BASE
        self.send_message(
            9, struct.pack("<IIQQQQ", 0, 0, *(offset + (1 << 40) for offset in (DESCRIPTOR_OFFSET, USED_OFFSET, AVAILABLE_OFFSET)), 0)
        )
        self.send_message(13, bytes(8), [self.call_fd])  # SET_VRING_CALL
        self.send_message(12, bytes(8), [self.kick_fd])  # SET_VRING_KICK
        self.send_message(18, struct.pack("<II", 0, 1))  # SET_VRING_ENABLE

    def send_message(self, kind, payload=b"", fds=()):
        socket.send_fds(self.socket, [struct.pack("<III", kind, 1, len(payload)) + payload], fds)

    def receive_reply(self):
        return self.socket.recv(struct.unpack("<III", self.socket.recv(12, socket.MSG_WAITALL))[2], socket.MSG_WAITALL)
