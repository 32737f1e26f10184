#!/usr/bin/python3
"""Both nodes lose power during a write, and return. The secondary dies again while the resync reads that write's blocks.

Expected: the primary excludes it, and goes on serving. --control kills the secondary after the resync.
"""
import signal

from fault_directory import READ, WRITE, create_fault_pair, describe_status
from pair_harness import MIB, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory

OFFSET, LENGTH = 8 * MIB, 128 << 10


def run_scenario():
    pair = create_fault_pair({"disk_timeout": "60s"})
    a, b = pair.nodes
    pair.create_volume(16 * MIB)
    b.disk.set_rule(0, WRITE, "vm.img", OFFSET, OFFSET + LENGTH, delay_ms=-1)
    handle = a.open_export()
    handle.aio_pwrite(b"x" * LENGTH, OFFSET)
    wait_until(lambda: (handle.poll(0), b.disk.get_hit_count())[1], 30, "b writes its image")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in pair.nodes:
            node.process.send_signal(signal_number)
    b.disk.clear_rules()
    for node in pair.nodes:
        node.process.wait(30)
    clear_run_directory(a, b)

    if not IS_CONTROL:
        b.disk.set_rule(1, READ, "vm.img", OFFSET, OFFSET + LENGTH, error=0, delay_ms=-1)
    pair.start_nodes()
    a.wait_serving()
    if IS_CONTROL:
        pair.wait_in_sync()
    else:
        wait_until(lambda: b.disk.get_hit_count(1), 30, "b reads the interrupted write")
    b.process.kill()
    b.disk.clear_rules()
    if not poll_until(lambda: (status := a.get_status()).get("state") == "degraded" and status["serving"], 15):
        record_violation(f"a does not serve 15 s after the kill: {describe_status(a)}")


run_main(run_scenario)
