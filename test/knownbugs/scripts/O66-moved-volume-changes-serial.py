#!/usr/bin/python3
"""Version 0.3.0 creates a volume with a name of over 20 bytes. It is imported under that name into a pair of the current release.

Expected: its serial number, and so the guest's /dev/disk/by-id path, stays. --control uses a short name.
"""
from pair_harness import Pair, record_violation, run_main
from releases import select_release
from scenario_helpers import IS_CONTROL
from vhost_client import VhostClient


def run_scenario():
    name = "web-root" if IS_CONTROL else "customer-10234-server"
    select_release("0.3.0")
    source = Pair()
    source.create_volume("16M", name)
    select_release()
    target = Pair()
    target.a.run_command("volume", "import", name, f"nbd+unix:///{name}?socket={source.a.directory}/nbd.sock")
    serials = [VhostClient(f"{pair.a.directory}/vhost/{name}.sock").read_serial() for pair in (source, target)]
    if serials[0] != serials[1]:
        record_violation(f"the moved volume has another serial number: {serials}")


run_main(run_scenario)
