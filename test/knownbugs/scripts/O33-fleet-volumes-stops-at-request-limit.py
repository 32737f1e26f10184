#!/usr/bin/python3
"""Creates the documented maximum of 1,024 volumes, with names as long as a UUID. `fleet volumes` must list them all.

--control uses names of 30 characters. Takes about 4 minutes and 3.7 GB in TWINDISK_WORK, whose path may have at most 16 characters.
Exit status: 1 = the bug shows, 0 = it does not, 2 = set-up error.
"""
import re
import subprocess

from pair_harness import TWINDISK, Pair, poll_until, record_violation, run_main
from stress_harness import describe_status

VOLUME_COUNT, PUBLICATION_TIMEOUT = 1024, 30


def count_listed_volumes(pair):
    output = subprocess.run(
        [TWINDISK, "fleet", "volumes", "--config", f"{pair.directory}/operator/fleet.toml"], capture_output=True, text=True
    ).stdout
    return len(re.findall(r"^[0-9a-f]{8}-", output, re.M))


def run_scenario(*arguments):
    pair, name_length = Pair(), 30 if "--control" in arguments else 36
    for index in range(VOLUME_COUNT):
        pair.a.run_command("volume", "create", f"{index:08x}-0000-4000-8000-000000000000"[:name_length], "--size", "1G", "--sparse")
    if not poll_until(lambda: count_listed_volumes(pair) == VOLUME_COUNT, PUBLICATION_TIMEOUT):
        record_violation(
            f"fleet volumes lists {count_listed_volumes(pair)} of {VOLUME_COUNT} volumes after {PUBLICATION_TIMEOUT} s; status: {describe_status(pair.a)}"
        )


run_main(run_scenario)
