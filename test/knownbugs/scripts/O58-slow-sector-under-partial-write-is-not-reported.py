#!/usr/bin/python3
"""A guest writes 512 bytes into a block whose other sector fails its read after 4 s. Expected: a `read-error` report. With --control the read fails at once."""
from fault_directory import READ, create_fault_pair, wait_healthy
from pair_harness import BLOCK_SIZE, MIB, log_event, poll_until, record_violation, run_main


def run_scenario(*arguments):
    pair, offset = create_fault_pair(), 2048 * BLOCK_SIZE
    pair.create_volume(64 * MIB)
    wait_healthy(pair).write_blocks("v1", range(4096))
    pair.a.run_command("verify", "run")
    pair.a.disk.set_rule(0, READ, "vm.img", offset, offset + 512, delay_ms=0 if "--control" in arguments else 4000, heals_on_write=True)
    pair.a.open_export().pwrite(b"x" * 512, offset + 1024)
    poll_until(pair.a.list_reports, 10)
    pair.a.run_command("verify", "run", check=False)
    log_event(f"reports={pair.a.list_reports()} warnings={pair.a.get_status()['warnings']}")
    if not pair.a.list_reports():
        record_violation("the peer has supplied an unreadable block, and no report names it")


run_main(run_scenario)
