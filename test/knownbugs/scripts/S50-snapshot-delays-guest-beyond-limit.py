#!/usr/bin/python3
# During a snapshot, a guest queues 96 discards of 16 MiB of data, as `fstrim` does, and then one 4 KiB write to another range.
# The snapshot must fail rather than delay that write for longer than --max-delay. Needs 5 GiB of space.
# Arguments: [--vhost] uses vhost-user instead of NBD; [--default-delay] keeps the default of 2 s instead of 0.5 s; [--control] takes no snapshot.
import os
import struct
import time

import vhost_client as vhost
from pair_harness import BLOCK_SIZE, MIB, Pair, log_event, make_block, record_violation, run_main, wait_until

DISCARD_COUNT, DISCARD_BYTES, TOLERANCE = 96, 16 * MIB, 1
DATA_BYTES = DISCARD_COUNT * DISCARD_BYTES


def measure_nbd_latency(node):
    handle = node.open_export()
    for offset in range(0, DATA_BYTES, DISCARD_BYTES):
        handle.aio_trim(DISCARD_BYTES, offset)
    start_time = time.monotonic()
    handle.pwrite(make_block("new", 0), DATA_BYTES)
    return time.monotonic() - start_time


def measure_vhost_latency(node):
    client = vhost.VhostClient(f"{node.directory}/vhost/vm.sock")
    for index in range(DISCARD_COUNT + 1):
        header, table, is_write = vhost.DATA_OFFSET + 8192 * index, vhost.TABLE_OFFSET + 48 * index, index == DISCARD_COUNT
        if header + 8192 > vhost.TABLE_OFFSET:
            header += 16384
        struct.pack_into(
            "<IIQ", client.control, header, vhost.WRITE if is_write else vhost.DISCARD, 0, DATA_BYTES // 512 if is_write else 0
        )
        struct.pack_into("<QII", client.control, header + 4096, index * DISCARD_BYTES // 512, DISCARD_BYTES // 512, 0)
        for position, descriptor in enumerate([(header, 16, 1), (header + 4096, BLOCK_SIZE if is_write else 16, 1), (header + 32, 1, 2)]):
            struct.pack_into("<QIHH", client.control, table + 16 * position, *descriptor, position + 1)
        client.control[header + 32] = 0xFF
        struct.pack_into("<QIHH", client.control, vhost.DESCRIPTOR_OFFSET + 16 * index, table, 48, 4, 0)
        struct.pack_into("<H", client.control, vhost.AVAILABLE_OFFSET + 4 + 2 * index, index)
    struct.pack_into("<H", client.control, vhost.AVAILABLE_OFFSET + 2, DISCARD_COUNT + 1)
    start_time = time.monotonic()
    os.eventfd_write(client.kick_fd, 1)
    wait_until(lambda: client.control[header + 32] == 0, 120, "the write succeeds")
    return time.monotonic() - start_time


def run_scenario(*flags):
    pair, max_delay = Pair(), 2 if "--default-delay" in flags else 0.5
    pair.create_volume(DATA_BYTES + MIB)
    handle, content = pair.a.open_export(), os.urandom(DISCARD_BYTES)
    for offset in range(0, DATA_BYTES, DISCARD_BYTES):
        handle.pwrite(content, offset)
    handle.flush()
    handle.shutdown()
    if "--control" not in flags:
        pair.a.run_command("volume", "snapshot", "create", "vm", "backup", "--space", DATA_BYTES + MIB, "--max-delay", f"{max_delay}s")
    latency = (measure_vhost_latency if "--vhost" in flags else measure_nbd_latency)(pair.a)
    states = [snapshot["state"] for snapshot in pair.a.get_status()["snapshots"] or []]
    log_event(f"the write took {latency:.2f} s; --max-delay is {max_delay} s; snapshot states: {states}")
    if latency > max_delay + TOLERANCE and "failed" not in states:
        record_violation(f"a write waited for {latency:.1f} s with --max-delay {max_delay} s, and the snapshot states are {states}")


run_main(run_scenario)
