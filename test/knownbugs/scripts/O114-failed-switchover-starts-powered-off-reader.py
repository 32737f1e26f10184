#!/usr/bin/python3
"""Two VMs have only one read-only volume, which they share. The second one is powered off. A switchover then fails in on_demote.

Expected: that VM stays off. --control restarts the daemon instead of the switchover, which also runs on_promote.
"""
import os
import signal
from pathlib import Path

from hook_harness import HookPair
from pair_harness import record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL

ARGUMENTS = (
    "qemu-system-x86_64 -m 32M -nodefaults -display none -drive if=none,format=raw,readonly=on,file=nbd+unix:///data?socket=@NBD_SOCKET@"
)


def run_scenario():
    pair = HookPair("qemu-vms")
    a = pair.a

    def count_promotion_hooks():
        return sum("hook succeeded" in line and "on_promote" in line for line in a.read_log().splitlines())

    def run_promotion_hook(action):
        run_count = count_promotion_hooks()
        action()
        wait_until(lambda: count_promotion_hooks() > run_count, 40, "on_promote has run")

    def restart_pair():
        pair.b.stop_process()
        a.stop_process()
        pair.start_nodes()
        pair.wait_in_sync()

    a.set_setting("on_demote", ["false"])
    run_promotion_hook(restart_pair)
    pair.create_volume("1M", "data")
    for name in ("owner", "reader"):
        for node in pair.nodes:
            Path(f"{node.definition_directory}/{name}.args").write_text("\n".join(ARGUMENTS.split()))
        a.run_command("vms", "start", name)
    (pid_path,) = Path(a.directory).rglob("reader.pid")
    pid = int(pid_path.read_text())
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 20, "the reader has exited")

    def is_switchover_failed():
        return "stop the VMs" in a.run_command("switchover", check=False).stderr

    run_promotion_hook(restart_pair if IS_CONTROL else lambda: wait_until(is_switchover_failed, 40, "on_demote fails the switchover"))
    if pid_path.exists():
        record_violation("on_promote has started the VM that was powered off")


run_main(run_scenario)
