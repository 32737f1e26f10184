#!/usr/bin/python3
"""One sector of the primary fails reads and writes. After a restart of the secondary's daemon, the pair never returns to in-sync.

Usage: dead-sector-blocks-rejoin.py [--control]
With --control the sector fails only reads, until it is written.
"""
import time

from fault_directory import READ, WRITE, create_fault_pair, describe_status, read_metric, wait_healthy
from pair_harness import BLOCK_SIZE, check_versions, log_event, poll_until, read_image_versions, record_violation, run_main, wait_until

BLOCK_COUNT, BAD_INDEX, REJOIN_TIMEOUT = 2048, 100, 70


def run_scenario(*arguments):
    pair = create_fault_pair()
    a, b = pair.nodes
    pair.create_volume(BLOCK_COUNT * BLOCK_SIZE)
    wait_healthy(pair).write_blocks("v1", range(BLOCK_COUNT))
    time.sleep(3)
    a.disk.set_rule(
        0, READ | WRITE, "vm.img", BAD_INDEX * BLOCK_SIZE, BAD_INDEX * BLOCK_SIZE + 512, heals_on_write="--control" in arguments
    )
    a.read_versions([BAD_INDEX])
    time.sleep(6)
    log_event(f"{describe_status(a)} disk_errors_total={read_metric(a, 'disk_errors_total')} reports={a.list_reports()}")
    if b.get_status().get("serving"):
        log_event("node a is excluded")
        return
    b.stop_process()
    a.wait_degraded()
    b.start_process()
    if not poll_until(lambda: b.get_status().get("state") == "in-sync" or b.get_status().get("serving"), REJOIN_TIMEOUT):
        record_violation(f"node b has an intact disk, but is not readmitted after {REJOIN_TIMEOUT} s: {describe_status(a)}")
        result = a.run_command("switchover", check=False)
        log_event(f"`switchover` exits with {result.returncode}: {result.stderr.strip()}")
        wait_until(lambda: a.get_status().get("state") == "degraded", 20, "the attempt to rejoin has ended")
    log_event(f"block {BAD_INDEX} in b's image: {read_image_versions(b.get_image_path(), [BAD_INDEX])}")
    check_versions(pair.find_primary(), [BAD_INDEX], "v1")


run_main(run_scenario)
