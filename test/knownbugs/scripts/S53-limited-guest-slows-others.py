#!/usr/bin/python3
"""A guest on a volume with `--iops 10` keeps its ring full of GET_ID requests, each with 1,021 empty descriptors. It needs only
its own ring for that. No limit applies to requests that the front end answers by itself, `top` does not show them, and the
budget of a turn does not count empty descriptors. So they occupy the worker of all volumes.

Expected (docs/limits.md): `--iops` counts "every request", and `top` finds the busy volume. The other volume keeps most of its rate.

--control sends reads instead, which the limit holds back.
TWINDISK_BIN names the directory of the binaries. Exit status: 1 if the fault shows, 0 if not, 2 on a setup error.
"""
import os
import select
import struct
import subprocess
import sys
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, cleanup_actions, log_event, record_violation, run_main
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

MEASUREMENT_SECONDS, MAX_SLOWDOWN = 5, 3


def keep_ring_full(socket_path, request_type):
    client = VhostClient(socket_path)
    memory = client.control
    struct.pack_into("<IIQ", memory, HEADER_OFFSET, request_type, 0, 0)
    descriptors = [(HEADER_OFFSET, 16, 1), *[(0, 0, 1)] * 1021, (DATA_OFFSET, 512, 3), (STATUS_OFFSET, 1, 2)]
    table = b"".join(struct.pack("<QIHH", *descriptor, index + 1) for index, descriptor in enumerate(descriptors))
    memory[TABLE_OFFSET : TABLE_OFFSET + len(table)] = table
    for head in range(RING_SIZE):
        struct.pack_into("<QIHH", memory, DESCRIPTOR_OFFSET + 16 * head, TABLE_OFFSET, len(table), 4, 0)
        struct.pack_into("<H", memory, AVAILABLE_OFFSET + 4 + 2 * head, head)
    fields = memoryview(memory).cast("H")
    while True:
        fields[AVAILABLE_OFFSET // 2 + 1] = (fields[USED_OFFSET // 2 + 1] + RING_SIZE) & 0xFFFF
        os.eventfd_write(client.kick_fd, 1)
        if select.select([client.call_fd], [], [], 1)[0]:
            os.eventfd_read(client.call_fd)


def measure_write_rate(node):
    handle, latencies, deadline = node.open_export("quiet"), [], time.monotonic() + MEASUREMENT_SECONDS
    while (start := time.monotonic()) < deadline:
        handle.pwrite(bytes(BLOCK_SIZE), 0)
        latencies.append(time.monotonic() - start)
    handle.shutdown()
    latencies.sort()
    log_event(
        f"volume quiet: {len(latencies) / MEASUREMENT_SECONDS:.0f} writes/s, p99 {latencies[len(latencies) * 99 // 100] * 1000:.1f} ms"
    )
    return len(latencies) / MEASUREMENT_SECONDS


def run_scenario(*flags):
    pair = Pair()
    for volume in ("quiet", "limited"):
        pair.create_volume(16 * MIB, volume)
    pair.a.run_command("volume", "set", "limited", "--iops", "10")
    idle_rate = measure_write_rate(pair.a)
    guest = subprocess.Popen(
        [sys.executable, __file__, "guest", f"{pair.a.directory}/vhost/limited.sock", str(READ if "--control" in flags else GET_ID)]
    )
    cleanup_actions.append(guest.kill)
    time.sleep(1)
    busy_rate = measure_write_rate(pair.a)
    print(pair.a.run_command("top", "--count", "1").stdout)
    if busy_rate * MAX_SLOWDOWN < idle_rate:
        record_violation(
            f"a guest that is limited to 10 IOPS lowers another volume's rate from {idle_rate:.0f} to {busy_rate:.0f} writes/s"
        )


if sys.argv[1:2] == ["guest"]:
    keep_ring_full(sys.argv[2], int(sys.argv[3]))
run_main(run_scenario)
