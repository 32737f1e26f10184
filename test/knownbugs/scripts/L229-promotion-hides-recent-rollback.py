#!/usr/bin/python3
"""Node a serves alone. After a backup of its metadata, it acknowledges flushed writes, and crashes before it has published a checkpoint.
Its metadata is restored, and its image stays. b is promoted by force before a starts again.

Expected: before `rejoin`, a reports every block that only it holds. With --control, a starts once before the promotion, and reads its lease.
"""
from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, restore_in_place

INDEXES = range(100)


def count_unreported_blocks(node):
    return len(set(INDEXES) - {first + offset for _, first, count, *_ in node.list_reports() for offset in range(count)})


def run_scenario():
    pair = Pair(has_proxies=True)
    a, b = pair.nodes
    pair.create_volume(16 * MIB)
    b.stop_process()
    a.wait_degraded()
    a.stop_process()
    a.copy_store(f"{pair.directory}/backup")
    a.start_process()
    a.wait_degraded()
    a.witness_proxy.set_cut(True)
    a.write_blocks("new", INDEXES)
    a.kill_process()
    a.witness_proxy.set_cut(False)
    restore_in_place(f"{pair.directory}/backup/metadata", f"{a.data_directory}/metadata")
    clear_run_directory(a)
    if IS_CONTROL:
        a.start_process()
        wait_until(lambda: "rolled back" in str(a.get_status().get("problems")), 30, "a finds its rollback")
        a.stop_process()
    b.start_process()
    force_promotion(b)
    a.start_process()
    wait_until(lambda: a.get_status().get("replica") == "diverged", 30, "a is diverged")
    if not poll_until(lambda: count_unreported_blocks(a) == 0, 10):
        record_violation(
            f"a holds the only copy of {len(INDEXES)} flushed blocks, and its reports omit {count_unreported_blocks(a)} of them"
        )


run_main(run_scenario)
