#!/usr/bin/python3
"""The primary can open no connection, to its peer or to the witness, and those that it had opened are lost. It still accepts
connections. The secondary and the witness are healthy and reach each other.

Expected (A1): the secondary takes over. The primary is node b. --control applies the same fault to node a as the primary.
"""
import time

from pair_harness import MIB, Pair, log_event, make_block, poll_until, record_violation, run_main


def run_scenario(option=None):
    pair = Pair(has_proxies=True)
    pair.create_volume(16 * MIB)
    if option != "--control":
        pair.a.run_command("switchover")
    primary = pair.wait_in_sync()
    secondary = pair.a if primary is pair.b else pair.b
    primary.write_blocks("before", range(10))
    handle = primary.open_export()
    # Each proxy carries the connections that its node dials.
    primary.peer_proxy.set_cut(True)
    primary.witness_proxy.set_cut(True)
    cut_at = time.monotonic()
    log_event(f"the connections that {primary.name} dials are cut")
    handle.aio_pwrite(make_block("during", 0), 0)
    if poll_until(lambda: secondary.get_status()["serving"], 60):
        return log_event(f"{secondary.name} has taken over after {time.monotonic() - cut_at:.1f} s")
    for node in pair.nodes:
        status = node.get_status()
        log_event(
            f"{node.name}: " + str({key: status[key] for key in ("role", "state", "serving", "replica", "witness_reachable", "problems")})
        )
    if not primary.get_status()["serving"]:
        record_violation(
            f"no node serves 60 s after the cut; {secondary.name} has connected {secondary.read_log().count('connected to the peer')} times"
        )


run_main(run_scenario)
