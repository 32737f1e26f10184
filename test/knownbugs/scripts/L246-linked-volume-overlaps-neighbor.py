#!/usr/bin/python3
"""Usage: G1-growth-of-linked-volume-overwrites.py [resize|create] [--control]. Requires root and loop devices.

Each node has two loop devices on one file, at offsets 0 and 16 MiB, without --sizelimit. `second` names the upper one.
`first` uses the lower one through a link at volumes/first.img, and is grown to (resize) or created with (create) 32 MiB.
Expected: a command is refused, or `second` keeps its flushed blocks. --control names the lower device with --path-a and --path-b.
"""
import os
import subprocess

from pair_harness import BLOCK_SIZE, MIB, Pair, check_versions, cleanup_actions, log_event, run_main
from scenario_helpers import IS_CONTROL, log_status

VOLUME_SIZE = 16 * MIB
BLOCKS = range(VOLUME_SIZE // BLOCK_SIZE)


def attach_devices(path):
    open(path, "w").truncate(2 * VOLUME_SIZE)
    devices = [
        subprocess.check_output(["losetup", "--find", "--show", "--offset", str(offset), path], text=True).strip()
        for offset in (0, VOLUME_SIZE)
    ]
    cleanup_actions.insert(0, lambda: subprocess.run(["losetup", "--detach", *devices]))
    return devices


def try_volume_command(node, *arguments):
    result = node.run_command("volume", *arguments, check=False)
    log_event(f"volume {arguments} exited with {result.returncode}: {result.stderr.strip()}")
    if result.returncode and "overlaps" not in result.stderr:
        raise RuntimeError(f"expected success or an overlap refusal, got: {result.stderr}")
    return result.returncode == 0


def run_scenario(variant="resize"):
    pair = Pair()
    a = pair.a
    lower_devices, upper_devices = zip(*(attach_devices(f"{pair.directory}/disk-{node.name}") for node in pair.nodes))
    flags = ["--path-a", lower_devices[0], "--path-b", lower_devices[1]] if IS_CONTROL else []
    for node, device in zip([] if IS_CONTROL else pair.nodes, lower_devices):
        os.symlink(device, node.get_image_path("first"))
    if variant == "resize":
        a.run_command("volume", "create", "first", "--size", VOLUME_SIZE, *flags)
    if not try_volume_command(a, "create", "second", "--size", VOLUME_SIZE, "--path-a", upper_devices[0], "--path-b", upper_devices[1]):
        return
    a.write_blocks("second", BLOCKS, "second")
    try_volume_command(a, variant, "first", "--size", 2 * VOLUME_SIZE, *(flags if variant == "create" else []))
    check_versions(a, BLOCKS, "second", "second")
    log_status(a)


run_main(run_scenario)
