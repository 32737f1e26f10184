#!/usr/bin/python3
"""The upgrade from 0.3.0 finds an `undecided` block beside a full quarantine. The guest rewrites it in sync. After a failover, it writes
one sector of it on the sole node b. Node a returns, and takes over when b dies.

Expected: a serves the block. --control runs `verify run` after the rewrite.
"""
import os
import signal
import time

from pair_harness import BLOCK_SIZE, MIB, Pair, make_block, record_violation, run_main, wait_until
from releases import compute_crc32c_remainder, select_release
from scenario_helpers import IS_CONTROL

INDEX = 100


def make_content(version):
    content = make_block(version, INDEX)[:-4]
    return content + compute_crc32c_remainder(content)


def write_bytes(node, content):
    export = node.open_export()
    export.pwrite(content, INDEX * BLOCK_SIZE)
    export.flush()
    export.shutdown()


def run_scenario():
    select_release("0.3.0")
    pair = Pair()
    a, b = pair.nodes
    paths = pair.create_volume("64M")
    write_bytes(a, make_content("first"))
    for _ in range(4):  # The block's write leaves the log.
        a.write_blocks("filler", range(1024, 8192))
    time.sleep(4)
    pair.signal_nodes(signal.SIGTERM)
    select_release()
    with open(paths[1], "r+b") as image:
        os.pwrite(image.fileno(), make_content("other"), INDEX * BLOCK_SIZE)
    for node in pair.nodes:
        os.makedirs(f"{node.directory}/metadata/quarantine", exist_ok=True)
        with open(f"{node.directory}/metadata/quarantine/other.offset-0.20270101T000000Z.1.bin", "wb") as file:
            file.truncate(256 * MIB)
    pair.start_nodes()
    a.wait_serving()
    wait_until(lambda: "undecided" in str(a.list_reports()), 60, "the block is undecided")
    write_bytes(a, make_content("mirrored"))
    if IS_CONTROL:
        a.run_command("verify", "run", check=False)
    time.sleep(6)
    a.kill_process()
    b.wait_degraded()
    write_bytes(b, b"x" * 512)
    a.start_process()
    wait_until(lambda: b.get_status().get("would_take_over"), 60, "a is in sync")
    time.sleep(5)
    b.kill_process()
    a.wait_degraded()
    if "EIO" in a.read_versions([INDEX]):
        record_violation("the rewritten block is unreadable after the failover")


run_main(run_scenario)
