#!/usr/bin/python3
"""Usage: [switchover|reboot] [--control]

A goes down. B is promoted by force twice, and a VM writes there. The operator corrects that as in docs/runbooks.md: stop B,
promote A, rejoin B. The witness is emptied before each promotion, so that of A has the lower term.
A VM boots on A and is saved before the rejoin. Nothing writes afterwards. Expected (C5): it restores after a switchover or a reboot.
--control writes nothing on B.
"""
import shutil
import time

from pair_harness import Pair, log_event, record_violation, run_main, wait_until
from rejoin_guest_steps import is_restore_refused, quit_guest, start_guest, write_name
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion


def promote_at_empty_witness(pair, node):
    pair.witness.stop_process()
    shutil.rmtree(f"{pair.witness.directory}/etcd")
    pair.witness.start_process()
    node.start_process()
    time.sleep(3)
    force_promotion(node)


def run_scenario(last_step="switchover"):
    pair = Pair()
    pair.create_volume("16M")
    save_path = f"{pair.directory}/state"
    quit_guest(write_name(start_guest(pair, pair.a), "first"))
    pair.b.stop_process()
    pair.a.wait_degraded()
    pair.a.stop_process()
    promote_at_empty_witness(pair, pair.b)
    pair.b.stop_process()
    promote_at_empty_witness(pair, pair.b)
    if not IS_CONTROL:
        quit_guest(write_name(start_guest(pair, pair.b), "discarded"))
    pair.b.stop_process()
    promote_at_empty_witness(pair, pair.a)
    # Two writes, so that the queue position differs from that of every other stop.
    write_name(write_name(start_guest(pair, pair.a), "second"), "third").save_state(save_path)
    time.sleep(5)
    pair.b.start_process()
    wait_until(lambda: pair.b.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0, 30, "b rejoins")
    assert pair.wait_in_sync(60) is pair.a
    if last_step == "switchover":
        pair.a.run_command("switchover")
    else:
        for node in reversed(pair.nodes):
            node.stop_process()
        clear_run_directory(*pair.nodes)
        pair.start_nodes()
    primary = pair.wait_in_sync(60)
    log_event(f"block 0: {open(primary.get_image_path(), 'rb').read(7)}")
    if is_restore_refused(pair, primary, save_path):
        record_violation("a save after which nothing has written the volume is refused")


run_main(run_scenario)
