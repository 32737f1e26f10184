#!/usr/bin/python3
"""A failed sync loses an acknowledged write on one listed node, and the other cannot read that block. The guest's flush fails, as L76 requires.
After one more event the same flush succeeds, although the write is not on the node that lost it.

Expected (promise 2): a flush succeeds only if every listed node holds the write.
Variants: exclude (default: a has lost the write, and b is stopped), restart (b has lost it, and a's daemon restarts). --control leaves the event out.
"""
import signal

import nbd
from deferral_helpers import INDEX, create_written_pair, fail_reads, pause_witness, wait_linked

from fault_directory import SYNC
from pair_harness import BLOCK_SIZE, log_event, make_block, read_image_versions, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL


def try_flush(handle):
    try:
        handle.flush()
        return True
    except nbd.Error as error:
        log_event(f"the flush failed: {error}")
        return False


def run_scenario(variant="exclude"):
    pair, paths = create_written_pair(has_volatile_cache=True)
    a, b = pair.nodes
    loser, holder = (a, b) if variant == "exclude" else (b, a)
    pause_witness(pair)
    connection_count = b.read_log().count("connected to the peer")
    fail_reads(holder)
    loser.disk.set_rule(0, SYNC, "vm.img", count=1)
    handle = a.open_export()
    handle.pwrite(make_block("new", INDEX), INDEX * BLOCK_SIZE)
    wait_until(lambda: b.read_log().count("connected to the peer") > connection_count, 30, "the nodes connect again")
    pair.witness.process.send_signal(signal.SIGCONT)
    if wait_linked(pair) is not a or "degraded=true" in a.read_log():
        raise RuntimeError("a node was excluded, so the scenario does not apply")
    is_flushed = try_flush(handle)
    if not IS_CONTROL and variant == "exclude":
        b.stop_process()
        a.wait_degraded()
    elif not IS_CONTROL:
        a.stop_process()
        a.start_process()
        handle = wait_linked(pair).open_export()
    is_flushed = try_flush(handle) or is_flushed
    versions = read_image_versions(paths[pair.nodes.index(loser)], [INDEX])
    if is_flushed and set(versions) != {"new"}:
        record_violation(
            f"a flush was acknowledged while the listed node {loser.name} holds {versions}; a read returns {a.read_versions([INDEX])}"
        )


run_main(run_scenario)
