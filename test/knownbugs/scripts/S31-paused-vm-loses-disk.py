#!/usr/bin/python3
"""A VM on vhost-user is paused. The daemon and its fd-store get SIGKILL together. The daemon starts again, and the VM is resumed.

Expected: the guest's writes complete. --control spares the fd-store.
"""
import time

from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import MIB, Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL, kill_fd_store, log_status

GUEST_SCRIPT = 'echo booted; while read name; do echo data | dd of=/dev/vda conv=fsync && echo "synced $name"; done'


def run_scenario():
    pair = Pair()
    pair.create_volume(16 * MIB)
    pair.b.stop_process()  # The restart below must not become a failover.
    pair.a.wait_degraded()
    guest = Guest(pair.directory, build_initramfs(pair.directory, GUEST_SCRIPT), build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock"))
    guest.wait_for_line("booted")
    guest.send_line("before")
    guest.wait_for_line("synced before")
    guest.run_monitor_command("stop")
    if not IS_CONTROL:
        kill_fd_store(pair.a)
    pair.a.kill_process()
    pair.a.start_process()
    pair.a.wait_serving()
    time.sleep(3)  # QEMU reconnects once a second.
    guest.run_monitor_command("cont")
    guest.send_line("after")
    if not poll_until(lambda: guest.find_line("synced after"), 20):
        record_violation("no write has completed 20 s after the VM was resumed")
    log_status(pair.a)


run_main(run_scenario)
