#!/usr/bin/python3
# Both nodes lose power and return, and the primary serves during the resync. The secondary's daemon is then killed.
# docs/membership.md says that the primary excludes a crashed secondary at once, and that guests pause briefly.
import os
import shutil
import signal
import threading
import time

import nbd

from pair_harness import MIB, Pair, log_event, make_block, poll_until, record_violation, run_main, wait_until

if os.path.isfile(os.environ.get("TWINDISK_BIN", "")):
    os.environ["TWINDISK_BIN"] = os.path.dirname(os.environ["TWINDISK_BIN"])


def write_continuously(handle, results):
    try:
        while True:
            handle.pwrite(make_block("load", 0), 0, nbd.CMD_FLAG_FUA)
            results.append(time.monotonic())
            time.sleep(0.002)
    except nbd.Error as error:
        log_event(f"the guest's write has failed with {error.errno}")


def run_attempt():
    """Return False if the resync had finished before the secondary was killed."""
    pair, results = Pair(), []
    pair.create_volume(400 * MIB)
    handle = pair.a.open_export()
    for offset in range(0, 400 * MIB, 4 * MIB):
        handle.pwrite(b"x" * (4 * MIB), offset)
    handle.flush()
    pair.signal_nodes(signal.SIGKILL)
    for node in pair.nodes:
        shutil.rmtree(f"{node.directory}/volatile")
    pair.start_nodes()
    threading.Thread(target=write_continuously, args=(pair.a.open_export(timeout=30), results), daemon=True).start()
    wait_until(lambda: results, 20, "an acknowledged write")
    status = pair.a.get_status()
    if status["state"] != "resyncing":
        pair.signal_nodes(signal.SIGKILL)
        return False
    log_event(f"a serves: {status['resync']}")
    pair.b.kill_process()
    if poll_until(lambda: (s := pair.a.get_status())["state"] == "degraded" and s["serving"], 25):
        return False
    status = pair.a.get_status()
    if not status["serving"]:
        record_violation(
            f"a has not served for {time.monotonic() - results[-1]:.0f} s: state={status['state']} problems={status['problems']}"
        )
    return True


def run_scenario():
    any(run_attempt() for _ in range(6))


run_main(run_scenario)
