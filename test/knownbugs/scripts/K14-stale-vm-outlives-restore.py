#!/usr/bin/python3
"""Usage: promoted|both [--control]

QEMU writes through an NBD proxy to node a, as a VM on another host does.
promoted: a fails, and b takes over and is lost. a is restored from a backup that precedes the VM's start, and is promoted by force.
both: both nodes lose power, and are restored from such backups. a is promoted by force, and b rejoins.
A later client overwrites the block, and the stale VM reconnects. Expected (docs/nbd.md): its write fails. --control restores no node.
"""
import shutil
import signal

from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from proxy_steps import has_byte, start_proxy, start_qemu
from scenario_helpers import IS_CONTROL, clear_run_directory, cut_power, force_promotion, run_shell


def restore_node(pair, node):
    node.erase_store()
    shutil.rmtree(f"{node.data_directory}/forwarded", ignore_errors=True)
    run_shell(f"cp -a {pair.directory}/backup-{node.name}/. {node.data_directory}/")


def request_rejoin(node):
    return node.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0


def run_scenario(variant):
    pair = Pair()
    paths = pair.create_volume(16 * MIB)
    for node in pair.nodes:
        node.copy_store(f"{pair.directory}/backup-{node.name}")
    process = start_qemu(start_proxy(pair, pair.a))
    process.stdin.write(b'qemu-io disk "write -P 1 0 4k"\n')
    wait_until(lambda: has_byte(paths[1], 1), 20, "the VM's first write")
    process.send_signal(signal.SIGSTOP)  # The VM must reconnect only after the later client's write.
    if variant == "both":
        cut_power(pair)
    else:
        pair.a.kill_process()
        pair.b.wait_degraded()
        pair.b.kill_process()
    for node in pair.nodes if variant == "both" else [pair.a]:
        clear_run_directory(node)
        if not IS_CONTROL:
            restore_node(pair, node)
    pair.a.start_process()
    force_promotion(pair.a)
    if variant == "both":
        pair.b.start_process()
        wait_until(lambda: pair.is_in_sync() or request_rejoin(pair.b), 60, "b rejoins")
        pair.wait_in_sync()
    pair.a.write_blocks("new", [0])
    process.send_signal(signal.SIGCONT)
    for _ in range(30):  # A write fails at once while QEMU waits between two attempts to reconnect.
        process.stdin.write(b'qemu-io disk "write -P 2 0 4k"\n')
        if poll_until(lambda: has_byte(paths[0], 2), 1):
            return record_violation("a stale VM overwrote the flushed block of a later client")


run_main(run_scenario)
