#!/usr/bin/python3
"""Node a creates a volume on a device alone, and stops. b is promoted by force, and creates another volume of that name. a rejoins.
a's devices for the two volumes overlap, as a disk and its partition do: they are loop devices of one file.

Expected (docs/volumes.md): the first volume's only image is kept. With --control, both volumes name the same device.
"""
from pathlib import Path

from fault_directory import attach_loop_device
from pair_harness import MIB, Pair, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, list_surviving_indexes

INDEXES = range(1024)


def run_scenario():
    pair = Pair()
    a, b = pair.nodes
    backing_path = f"{pair.directory}/disk"
    first_device, second_device = (attach_loop_device(backing_path, 16 * MIB) for _ in range(2))

    def create_written_volume(node, version, device):
        Path(path_b := f"{pair.directory}/{version}-b.raw").touch()
        node.run_command("volume", "create", "vm", "--size", 8 * MIB, "--path-a", device, "--path-b", path_b)
        node.write_blocks(version, INDEXES)

    def is_rejoined():
        return pair.is_in_sync() or a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0

    b.stop_process()
    a.wait_degraded()
    create_written_volume(a, "first", first_device)
    a.stop_process()
    b.start_process()
    force_promotion(b)
    create_written_volume(b, "second", first_device if IS_CONTROL else second_device)
    a.start_process()
    wait_until(is_rejoined, 60, "a rejoins")
    pair.wait_in_sync()
    paths = [backing_path, *Path(pair.directory).glob("*-b.raw")]
    if lost_count := len(set(INDEXES) - list_surviving_indexes(pair, paths, "first", INDEXES)):
        record_violation(f"{lost_count} flushed blocks of the first volume are in neither an image nor a quarantine")


run_main(run_scenario)
