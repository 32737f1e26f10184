#!/usr/bin/python3
"""Usage: replaced|restored|control

QEMU writes through an NBD proxy to node a, as a VM on another host does. a fails and reboots, and another client overwrites the block on b.
replaced: a returns with an empty data directory. restored: with a backup from before the VM's start. control: with its own.
After a switchover, the stale VM reconnects. Expected (C1, docs/nbd.md "A reboot counts as a loss of the role"): its write fails.
"""
import shutil

from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from proxy_steps import has_byte, start_proxy, start_qemu
from scenario_helpers import clear_run_directory, run_shell


def run_scenario(variant):
    pair = Pair()
    paths = pair.create_volume(16 * MIB)
    pair.a.copy_store(f"{pair.directory}/backup")
    process = start_qemu(start_proxy(pair, pair.a))
    process.stdin.write(b'qemu-io disk "write -P 1 0 4k"\n')
    wait_until(lambda: has_byte(paths[1], 1), 20, "the VM's first write")
    pair.a.kill_process()
    pair.b.wait_degraded()
    pair.b.write_blocks("new", [0])
    clear_run_directory(pair.a)
    if variant != "control":
        pair.a.erase_store()
        shutil.rmtree(f"{pair.a.data_directory}/forwarded", ignore_errors=True)
    if variant == "restored":
        run_shell(f"cp -a {pair.directory}/backup/. {pair.a.data_directory}/")
    pair.a.start_process()
    pair.wait_in_sync()
    wait_until(lambda: pair.b.run_command("switchover", check=False).returncode == 0, 40, "the switchover")
    pair.wait_in_sync()
    for _ in range(20):  # A write fails at once while QEMU waits between two attempts to reconnect.
        process.stdin.write(b'qemu-io disk "write -P 2 0 4k"\n')
        if poll_until(lambda: has_byte(paths[0], 2) and has_byte(paths[1], 2), 1):
            return record_violation("a stale VM overwrote the flushed block of a later client on both nodes")


run_main(run_scenario)
