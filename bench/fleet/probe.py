#!/usr/bin/env python3
"""Measures the round trip, bandwidth and disk write that bound a replicated 4 KiB write. See bench/fleet/README.md."""

import argparse
import json
import mmap
import os
import random
import socket
import tempfile
import time

BLOCK_SIZE = 4096
BLOCK_COUNT = 16384


def print_latency(run_operation, seconds):
    """Repeats run_operation at depth 1, and prints its percentiles in microseconds as JSON."""
    latencies, deadline = [], time.monotonic() + seconds
    while (start := time.monotonic()) < deadline:
        run_operation()
        latencies.append(round((time.monotonic() - start) * 1e6))
    latencies.sort()
    print(json.dumps({f"p{rank}_us": latencies[len(latencies) * rank // 100] for rank in (50, 99)}))


def serve_replies(arguments):
    """Answers each block with one byte, on one connection at a time."""
    with socket.create_server((arguments.host, arguments.port)) as listener:
        while True:
            with listener.accept()[0] as connection:
                while connection.recv(BLOCK_SIZE, socket.MSG_WAITALL):
                    connection.sendall(b"\0")


def measure_round_trip(arguments):
    with socket.create_connection((arguments.host, arguments.port)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def exchange_block():
            connection.sendall(bytes(BLOCK_SIZE))
            if not connection.recv(1):
                raise ConnectionError(f"{arguments.host}:{arguments.port} closed the connection")

        print_latency(exchange_block, arguments.seconds)


def measure_bandwidth(arguments):
    """Keeps 4 MiB in flight on one connection, and prints the acknowledged rate."""
    with socket.create_connection((arguments.host, arguments.port)) as connection:
        batch_length, batch_count, start = 256, 0, time.monotonic()
        batch = bytes(BLOCK_SIZE * batch_length)
        connection.sendall(batch * 3)
        while time.monotonic() - start < arguments.seconds:
            connection.sendall(batch)
            connection.recv(batch_length, socket.MSG_WAITALL)
            batch_count += 1
        print(json.dumps({"megabytes_per_second": round(batch_count * len(batch) / (time.monotonic() - start) / 1e6)}))
        connection.recv(batch_length * 3, socket.MSG_WAITALL)


def measure_disk_write(arguments):
    """Times random direct overwrites of a temporary file in arguments.directory."""
    with tempfile.NamedTemporaryFile(dir=arguments.directory) as file:
        file.write(os.urandom(BLOCK_SIZE * BLOCK_COUNT))
        file.flush()
        os.fsync(file.fileno())
        descriptor, block = os.open(file.name, os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, BLOCK_SIZE)
        block.write(os.urandom(BLOCK_SIZE))
        print_latency(lambda: os.pwrite(descriptor, block, random.randrange(BLOCK_COUNT) * BLOCK_SIZE), arguments.seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=5, help="measured time")
    commands = parser.add_subparsers(required=True)
    for name, function in (("serve", serve_replies), ("round-trip", measure_round_trip), ("bandwidth", measure_bandwidth)):
        command = commands.add_parser(name)
        command.add_argument("host")
        command.add_argument("port", type=int)
        command.set_defaults(function=function)
    command = commands.add_parser("disk-write")
    command.add_argument("directory")
    command.set_defaults(function=measure_disk_write)
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
