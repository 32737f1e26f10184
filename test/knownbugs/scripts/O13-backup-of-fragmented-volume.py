#!/usr/bin/python3
"""A sparse 1 GiB volume holds 10,000 scattered blocks (39 MiB). Its snapshot is copied with the runbook's `qemu-img convert`.

Expected: the copy takes at most 5 times as long as the same command through qemu-nbd on the same image file, plus 2 s.
Argument: the number of blocks.

TWINDISK_BIN names the directory of the binaries. Exit status: 1 if the fault shows, 0 if not, 2 on a setup error.
"""
import os
import random
import subprocess
import time

from pair_harness import Pair, cleanup_actions, copy_file, log_event, record_violation, run_main, wait_until


def read_cpu_seconds(process):
    return sum(map(int, open(f"/proc/{process.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def time_command(description, server, *command):
    start_time, start_cpu = time.monotonic(), read_cpu_seconds(server)
    subprocess.run(command, check=True, timeout=400)
    duration = time.monotonic() - start_time
    log_event(f"{description}: {duration:.1f} s, with {read_cpu_seconds(server) - start_cpu:.1f} s of the server's CPU")
    return duration


def run_scenario(block_count="10000"):
    pair = Pair()
    primary, target, reference_socket = pair.find_primary(), f"{pair.directory}/backup", f"{pair.directory}/reference.sock"
    pair.create_volume(1 << 30)
    primary.write_blocks("v1", sorted(random.Random(1).sample(range(1 << 18), int(block_count))))
    primary.run_command("volume", "snapshot", "create", "vm", "s1")
    copy_file(primary.get_image_path(), f"{pair.directory}/reference.raw")
    reference = subprocess.Popen(["qemu-nbd", "-r", "-t", "-f", "raw", "-k", reference_socket, f"{pair.directory}/reference.raw"])
    cleanup_actions.append(reference.kill)
    wait_until(lambda: os.path.exists(reference_socket), 10, "qemu-nbd listens")
    convert, uri = [
        "qemu-img",
        "convert",
        "-r",
        "200M",
        "-f",
        "raw",
        "-O",
        "qcow2",
    ], f"nbd+unix:///vm@s1?socket={primary.directory}/nbd.sock"
    reference_duration = time_command(
        "qemu-img convert from qemu-nbd", reference, *convert, f"nbd+unix:///?socket={reference_socket}", target
    )
    time_command("nbdcopy from twindisk", primary.process, "nbdcopy", uri, "null:")
    duration = time_command("qemu-img convert from twindisk", primary.process, *convert, uri, target)
    if duration > 5 * reference_duration + 2:
        record_violation(f"the backup took {duration / reference_duration:.0f} times as long as through qemu-nbd")


run_main(run_scenario)
