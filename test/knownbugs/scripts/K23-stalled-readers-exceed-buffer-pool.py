#!/usr/bin/python3
"""On each of 100 volumes, two NBD clients request 8 MiB and read no reply. The node's pool has 4 MiB.

Expected (promise 10): the node's memory grows by little more than the pool. --control opens the connections, and requests nothing.
"""
import pathlib
import re
import time

import nbd

from pair_harness import MIB, Pair, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL

REQUEST_SIZE = 128 * 1024
ALLOWED_GROWTH = 16 * MIB  # Four times the pool. The heap that the node touches at its start hides further memory.


def get_resident_bytes(node):
    return 1024 * int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{node.process.pid}/status").read_text())[1])


def run_scenario():
    pair = Pair(settings={"buffer_pool_size": "4MiB"})
    volumes = [f"vm{index}" for index in range(100)]
    for volume in volumes:
        pair.create_volume(MIB, volume)
        pair.a.write_blocks("data", range(REQUEST_SIZE // 4096), volume)
    exports = [pair.a.open_export(volume) for volume in volumes for _ in range(2)]
    initial_bytes, buffer = get_resident_bytes(pair.a), nbd.Buffer(REQUEST_SIZE)
    for export in [] if IS_CONTROL else exports:
        for _ in range(8 * MIB // REQUEST_SIZE):
            export.aio_pread(buffer, 0)
    time.sleep(3)
    growth = get_resident_bytes(pair.a) - initial_bytes
    log_event(f"the node has grown by {growth // MIB} MiB")
    if growth > ALLOWED_GROWTH:
        record_violation(f"requests in flight hold {growth // MIB} MiB beside a pool of 4 MiB")


run_main(run_scenario)
