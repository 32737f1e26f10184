#!/usr/bin/python3
# "Replace a disk": b allocates a thick volume, which takes over 30 s here, and about an hour for 4 TB at 1 GB/s.
# Arguments: commands (the default: `volume delete` on the serving primary must answer within 20 s), restart (b is killed meanwhile,
# and its image must still be allocated in the end); [--control] acts only after the allocation.
import os
import subprocess

from fault_directory import WRITE, create_fault_pair, describe_status, wait_healthy
from pair_harness import MIB, record_violation, run_main, wait_until


def run_scenario(*flags):
    pair, size = create_fault_pair(), 64 * MIB
    pair.a.run_command("volume", "create", "vm", "--size", size)
    pair.create_volume(MIB, "small")
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.b.erase_store()
    pair.b.disk.set_rule(0, WRITE, "vm.img", error=0, delay_ms=250)
    pair.b.start_process()
    wait_until(lambda: pair.b.disk.get_hit_count() > 2, 20, "b allocates the image")
    if "--control" in flags:
        pair.b.disk.clear_rules()
        wait_healthy(pair)
    if "restart" in flags:
        pair.b.kill_process()
        pair.b.disk.clear_rules()
        pair.b.start_process()
        wait_healthy(pair)
        if (allocated_bytes := os.stat(pair.b.get_image_path()).st_blocks * 512) < size:
            record_violation(
                f"the pair is healthy, and b's thick image has {allocated_bytes} of {size} bytes allocated; warnings={pair.b.get_status()['warnings']}"
            )
        return
    try:
        pair.a.run_command("volume", "delete", "small", timeout=20)
    except subprocess.TimeoutExpired:
        record_violation(f"`volume delete` has not answered in 20 s: {describe_status(pair.a)}")


run_main(run_scenario)
