#!/usr/bin/python3
"""A guest on a volume with `--iops 10` keeps its ring full of GET_ID requests, each with 1,021 empty descriptors.

No limit applies to requests that the front end answers by itself, so they occupy the worker of all volumes. How much that slows the
others depends on the machine, so this script counts the requests. Expected (docs/limits.md): `--iops` counts every request.
--control sends reads instead, which the limit holds back.
"""
import os
import select
import struct
import time

from pair_harness import MIB, Pair, log_event, record_violation, run_main
from vhost_client import (
    AVAILABLE_OFFSET,
    DATA_OFFSET,
    DESCRIPTOR_OFFSET,
    GET_ID,
    HEADER_OFFSET,
    READ,
    RING_SIZE,
    STATUS_OFFSET,
    TABLE_OFFSET,
    USED_OFFSET,
    VhostClient,
)

MEASUREMENT_SECONDS, MAX_REQUEST_COUNT = 5, 500


def count_completions(socket_path, request_type):
    client = VhostClient(socket_path)
    memory = client.control
    struct.pack_into("<IIQ", memory, HEADER_OFFSET, request_type, 0, 0)
    descriptors = [(HEADER_OFFSET, 16, 1), *[(0, 0, 1)] * 1021, (DATA_OFFSET, 512, 3), (STATUS_OFFSET, 1, 2)]
    table = b"".join(struct.pack("<QIHH", *descriptor, index + 1) for index, descriptor in enumerate(descriptors))
    memory[TABLE_OFFSET : TABLE_OFFSET + len(table)] = table
    for head in range(RING_SIZE):
        struct.pack_into("<QIHH", memory, DESCRIPTOR_OFFSET + 16 * head, TABLE_OFFSET, len(table), 4, 0)
        struct.pack_into("<H", memory, AVAILABLE_OFFSET + 4 + 2 * head, head)
    fields, count, deadline = memoryview(memory).cast("H"), 0, time.monotonic() + MEASUREMENT_SECONDS
    while time.monotonic() < deadline:
        fields[AVAILABLE_OFFSET // 2 + 1] = (count + RING_SIZE) & 0xFFFF
        os.eventfd_write(client.kick_fd, 1)
        if select.select([client.call_fd], [], [], 1)[0]:
            os.eventfd_read(client.call_fd)
        count += (fields[USED_OFFSET // 2 + 1] - count) & 0xFFFF
    return count


def run_scenario(*flags):
    pair = Pair()
    pair.create_volume(16 * MIB)
    pair.a.run_command("volume", "set", "vm", "--iops", "10")
    count = count_completions(f"{pair.a.directory}/vhost/vm.sock", READ if "--control" in flags else GET_ID)
    log_event(f"{count} requests have completed")
    if count > MAX_REQUEST_COUNT:
        record_violation(f"a guest that is limited to 10 IOPS has completed {count} requests in {MEASUREMENT_SECONDS} s")


run_main(run_scenario)
