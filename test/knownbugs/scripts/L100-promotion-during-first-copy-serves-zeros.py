#!/usr/bin/python3
# a creates vm while b is away, and a guest writes. b returns, and a dies while b copies vm. b is promoted, and a rejoins.
# No guest writes on b. Blocks that b has never had must not be served as zeros, or overwrite a's.
# With --control, a dies before b returns.
import time

from counted_faults import rejoin_node, run_until_success
from fault_directory import WRITE, create_fault_pair, describe_status

from pair_harness import MIB, check_versions, log_event, run_main, wait_until


def run_scenario(*flags):
    pair, indexes = create_fault_pair(), range(4096)
    pair.b.stop_process()
    pair.a.wait_degraded()
    paths = pair.create_volume(16 * MIB)
    pair.a.write_blocks("customer", indexes)
    if "--control" not in flags:
        pair.b.disk.set_rule(0, WRITE, "vm.img", error=0, delay_ms=300)
        pair.b.start_process()
        wait_until(lambda: pair.b.disk.get_hit_count() > 1, 30, "b copies the volume")
    pair.a.kill_process()
    pair.b.disk.clear_rules()
    if "--control" in flags:
        pair.b.start_process()
    time.sleep(1)
    log_event(describe_status(pair.b))
    run_until_success(pair.b, "promote", "--force", "--yes")
    log_event(describe_status(pair.b))
    pair.a.start_process()
    rejoin_node(pair.a)
    check_versions(pair.wait_in_sync(), indexes, "customer")
    pair.log_outcome(paths, indexes)


run_main(run_scenario)
