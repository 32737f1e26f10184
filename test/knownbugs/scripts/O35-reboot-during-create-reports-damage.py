#!/usr/bin/python3
# The secondary loses power during `volume create` on named files with old data. The script tries each position of the fault.
# The volume has never had a guest, and no disk is damaged, so no report may name a damaged node. With --control, the files are blank.
import shutil

from counted_faults import arm_fault, disarm_fault, run_until_success, write_image
from fault_directory import ALLOCATE, SYNC, WRITE, create_fault_pair, wait_healthy
from pair_harness import record_violation, run_main


def run_scenario(*flags):
    pair = create_fault_pair()
    for skip_count in range(14):
        name = f"vm{skip_count}"
        paths = [f"{node.disk.path}/{name}.raw" for node in pair.nodes]
        for path in paths:
            write_image(path, "earlier", 0 if "--control" in flags else 512)
        arguments = ["volume", "create", name, "--size", "2M", "--if-not-exists", "--path-a", paths[0], "--path-b", paths[1]]
        arm_fault(pair.b.disk, WRITE | SYNC | ALLOCATE, f"{name}.raw", skip_count, kill_pid=pair.b.process.pid)
        pair.a.run_command(*arguments, check=False)
        if not (operation := disarm_fault(pair.b.disk)[1]):
            return
        pair.b.process.wait(5)
        shutil.rmtree(f"{pair.b.directory}/volatile")
        run_until_success(pair.a, *arguments)
        pair.b.start_process()
        wait_healthy(pair)
        if reports := pair.a.list_reports():
            return record_violation(
                f"power loss at operation {skip_count + 1} ({operation}): {reports}; warnings={pair.a.get_status()['warnings']}"
            )


run_main(run_scenario)
