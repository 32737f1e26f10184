#!/usr/bin/python3
"""Node b's metadata/ is restored without a reboot. Another file lies at its image's path: it has the volume's first MiB, as a disk
from the same template would, and 400 MiB of its own data.

Expected: the file is refused, or all its data is kept. With --control, the file shares no block with the volume.
"""
import signal

from pair_harness import MIB, Pair, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, is_healthy, list_surviving_indexes, run_shell, write_file_blocks


def run_scenario():
    pair, shared_indexes, indexes = Pair(), range(256), range(512, 402 * 256)
    path = pair.create_volume(402 * MIB)[1]
    pair.a.write_blocks("template", shared_indexes)
    pair.b.process.send_signal(signal.SIGSTOP)  # No file may vanish during the copy.
    run_shell(f"cd {pair.b.directory} && cp -a metadata metadata.copy")
    pair.b.process.send_signal(signal.SIGCONT)
    wait_until(lambda: is_healthy(pair.a), 40, "the pair is healthy")
    pair.a.write_blocks("volume", range(256, 512))
    pair.b.kill_process()
    pair.a.wait_degraded()
    run_shell(f"cd {pair.b.directory} && rm -r metadata && mv metadata.copy metadata && touch {path}.other && mv {path}.other {path}")
    if not IS_CONTROL:
        write_file_blocks(path, "template", shared_indexes)
    write_file_blocks(path, "other", indexes)
    pair.b.start_process()
    poll_until(lambda: is_healthy(pair.a) or not pair.b.is_running(), 45)
    if lost_count := len(indexes) - len(list_surviving_indexes(pair, [path], "other", indexes)):
        record_violation(f"{lost_count} of the file's {len(indexes)} blocks are in neither the file nor a quarantine")


run_main(run_scenario)
