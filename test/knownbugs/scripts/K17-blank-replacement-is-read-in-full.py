#!/usr/bin/python3
"""The secondary's image is replaced by 256 MiB of written zeros, and each read of it takes 1 s. That stands for a large blank disk.

Expected: the node starts its resync within 25 s, whatever the image's size. --control keeps the image, with the same slow reads.
"""
from fault_directory import READ, create_fault_pair
from pair_harness import MIB, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, log_status, run_shell


def run_scenario():
    pair, size = create_fault_pair(), 256 * MIB
    pair.create_volume(size)
    pair.a.write_blocks("old", range(16))
    pair.b.stop_process()
    pair.a.wait_degraded()
    if not IS_CONTROL:
        run_shell(f"cd {pair.b.disk.path}/volumes && head -c {size} /dev/zero >blank && mv blank vm.img")
    pair.b.disk.set_rule(0, READ, "vm.img", error=0, delay_ms=1000)
    pair.b.start_process()
    if not poll_until(lambda: pair.a.get_status()["state"] != "degraded", 25):
        record_violation(f"the resync has not started after 25 s: {pair.b.get_status().get('problems')}")
    log_status(pair.b)


run_main(run_scenario)
