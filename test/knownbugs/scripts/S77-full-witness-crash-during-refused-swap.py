#!/usr/bin/python3
"""The witness is full (etcd's NOSPACE alarm), and the secondary is stopped.

The primary receives SIGKILL within 100 ms of one of its refused exclusions, which it repeats every 2 s.
Expected (M13, S36): the pair serves once both daemons are back. --control sends SIGKILL 1 s after the exclusion.
Needs curl with HTTP/2.
"""
import os
import subprocess
import time

from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL

# A gRPC frame with AlarmRequest{action: ACTIVATE, memberID: 1, alarm: NOSPACE}.
ALARM_REQUEST = bytes([0, 0, 0, 0, 6, 0x08, 1, 0x10, 1, 0x18, 1])


def raise_space_alarm(pair):
    credentials, address = f"{pair.directory}/operator", pair.witness.get_setting("client_address")
    subprocess.run(
        [
            "curl",
            "--silent",
            "--show-error",
            "--http2",
            "--noproxy",
            "*",
            "--output",
            os.devnull,
            "--cacert",
            f"{credentials}/ca.crt",
            "--cert",
            f"{credentials}/operator.crt",
            "--key",
            f"{credentials}/operator.key",
            "--header",
            "content-type: application/grpc",
            "--header",
            "te: trailers",
            "--data-binary",
            "@-",
            f"https://{address}/etcdserverpb.Maintenance/Alarm",
        ],
        input=ALARM_REQUEST,
        check=True,
    )


def run_scenario():
    pair = Pair()
    pair.create_volume(16 * MIB)
    raise_space_alarm(pair)
    wait_until(lambda: "refuses writes" in str(pair.a.get_status()["problems"]), 20, "status reports the full witness")
    refusal_count = pair.a.read_log().count("its database is full")
    pair.b.stop_process()
    wait_until(lambda: pair.a.read_log().count("its database is full") > refusal_count, 20, "the witness refuses a's exclusion")
    time.sleep(1 if IS_CONTROL else 0)
    pair.a.kill_process()
    pair.start_nodes()
    if not poll_until(pair.find_primary, 30):
        record_violation(f"no node serves 30 s after both daemons have started; a: {pair.a.get_status()['problems']}")


run_main(run_scenario)
