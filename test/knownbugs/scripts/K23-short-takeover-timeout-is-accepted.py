#!/usr/bin/python3
"""A node has an on_quorum hook, and a takeover_timeout of twice its peer_timeout.

Expected (docs/libvirt.md): the node refuses that, since the VMs may be suspended after the takeover. --control sets a still shorter timeout.
"""
from pair_harness import Pair, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL


def run_scenario():
    node = Pair(is_started=False, settings={"on_quorum": ["/bin/true"], "peer_timeout": "500ms"}).a
    node.run_command("node", "--check")
    node.set_setting("takeover_timeout", "900ms" if IS_CONTROL else "1s")
    result = node.run_command("node", "--check", check=False)
    log_event(result.stdout + result.stderr)
    if result.returncode == 0:
        record_violation("a takeover_timeout below six times peer_timeout is accepted beside on_quorum")


run_main(run_scenario)
