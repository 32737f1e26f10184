#!/usr/bin/python3
"""A block is damaged on the primary a, whose repair is interrupted after its provisional report is stored.
Expected (V7): both nodes log the report and pass it to on_divergence.
Node a gets SIGKILL during the repair's write. With --control, nothing interrupts the repair."""
import subprocess
import time

# fault_directory executes the script again, so it must precede scenario_helpers.
from fault_directory import WRITE, FaultDirectory, move_data_directory, start_pair
from pair_harness import BLOCK_SIZE, Pair, TWINDISK, flip_bit, log_event, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, is_healthy

INDEX = 50


def run_scenario():
    pair = Pair(is_started=False)
    a, b = pair.nodes
    a.disk = FaultDirectory(pair.directory, "a")
    move_data_directory(a, a.disk.path)
    for node in pair.nodes:
        open(f"{node.directory}/hook-input", "w").close()
        node.set_setting("on_divergence", ["/bin/sh", "-c", f"cat >> {node.directory}/hook-input"])
    start_pair(pair)
    pair.create_volume("16M")
    a.write_blocks("v1", range(100))
    time.sleep(12)
    if not IS_CONTROL:
        a.disk.set_rule(0, WRITE, ".img", error=0, delay_ms=1000, count=1)
    flip_bit(f"{a.disk.backing_path}/volumes/vm.img", INDEX * BLOCK_SIZE)
    command = subprocess.Popen([TWINDISK, "verify", "run", "--config", a.config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not IS_CONTROL:
        wait_until(a.disk.get_hit_count, 20, "the repair reaches a's image")
        a.kill_process()
        a.start_process()
    command.wait()
    wait_until(lambda: is_healthy(a) and is_healthy(b), 90, "a healthy pair")
    time.sleep(5)
    for node in pair.nodes:
        has_hook_input = "checksum-mismatch" in open(f"{node.directory}/hook-input").read()
        has_log_line = "msg=divergence" in node.read_log()
        log_event(f"{node.name}: reports={node.list_reports()} has_hook_input={has_hook_input} has_log_line={has_log_line}")
        if node.list_reports() and not has_hook_input:
            record_violation(f"node {node.name} has stored a report that its on_divergence never got")


run_main(run_scenario)
