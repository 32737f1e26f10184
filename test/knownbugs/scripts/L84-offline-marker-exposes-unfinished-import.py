#!/usr/bin/python3
# The primary is killed during an import. At its restart, one open of the image of the marker fails.
# No client may use the unfinished volume. With --control, the open succeeds.
import nbd

from counted_faults import OPEN, arm_fault, disarm_fault, run_logged, write_image
from fault_directory import WRITE, create_fault_pair
from pair_harness import log_event, record_violation, run_main


def run_scenario(*flags):
    pair = create_fault_pair()
    source_path = f"{pair.directory}/source.raw"
    write_image(source_path, "customer", 4096)
    arm_fault(pair.a.disk, WRITE, "vm.img", skip_count=20, kill_pid=pair.a.process.pid)
    run_logged(pair.a, "volume", "import", "vm", source_path, "--format", "raw", "--sparse")
    pair.a.process.wait(5)
    disarm_fault(pair.a.disk)
    if "--control" not in flags:
        arm_fault(pair.a.disk, OPEN, "vm.importing.img")
    pair.a.start_process()
    pair.a.wait_serving()
    disarm_fault(pair.a.disk)
    run_logged(pair.a, "volume", "list")
    try:
        versions = pair.a.read_versions(range(4096))
    except nbd.Error as error:
        return log_event(f"refused: {error}")
    record_violation(f"a client reads the unfinished import: {versions}")


run_main(run_scenario)
