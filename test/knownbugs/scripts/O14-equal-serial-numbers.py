#!/usr/bin/python3
"""Two disks of one VM have names that differ only after the 20th character.

Expected: their serial numbers differ, or `volume create` warns. The guest's /dev/disk/by-id and Windows' disk identifiers depend on them.

TWINDISK_BIN names the directory of the binaries. Exit status: 1 if the fault shows, 0 if not, 2 on a setup error.
"""
from pair_harness import Pair, log_event, record_violation, run_main
from vhost_client import VhostClient


def run_scenario():
    pair, serials, output = Pair(), [], ""
    for name in ("customer-10234-server-root", "customer-10234-server-data"):
        result = pair.a.run_command("volume", "create", name, "--size", "16M", "--sparse", check=False)
        if "serial" in (output := result.stdout + result.stderr):
            return log_event(output)
        serials.append(VhostClient(f"{pair.a.directory}/vhost/{name}.sock").read_serial())
    if len(set(serials)) == 1:
        record_violation(f"both disks have the serial number {serials[0]}, without a warning")


run_main(run_scenario)
