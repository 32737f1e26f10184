#!/usr/bin/python3
"""Both data directories are full when a thick volume has its first VM. That VM is saved, a second VM writes, and both nodes reboot.

Expected: the restore of the save is refused. --control boots a VM once before the directories fill.
"""
import os

from fault_directory import create_file_system_pair
from full_disk import fill_file_system
from pair_harness import MIB, record_violation, run_main
from rejoin_guest_steps import is_restore_refused, quit_guest, start_guest, write_name
from scenario_helpers import IS_CONTROL, clear_run_directory


def run_scenario():
    pair = create_file_system_pair("ext4", [400 * MIB] * 2, {"peer_timeout": "2s", "takeover_timeout": "12s"})
    pair.a.run_command("volume", "create", "vm", "--size", "16M")
    save_path = f"{pair.directory}/state"
    if IS_CONTROL:
        quit_guest(write_name(start_guest(pair, pair.a), "earlier"))
    for node in pair.nodes * 2:
        fill_file_system(node.data_directory)
    write_name(start_guest(pair, pair.a), "first").save_state(save_path)
    quit_guest(write_name(start_guest(pair, pair.a), "second"))
    for node in reversed(pair.nodes):
        node.stop_process()
        os.remove(f"{node.data_directory}/filler")
    clear_run_directory(*pair.nodes)
    pair.start_nodes()
    primary = pair.wait_in_sync(90)
    if not is_restore_refused(pair, primary, save_path):
        record_violation(f"the stale save was admitted, and block 0 is {bytes(primary.open_export().pread(9, 0))}")


run_main(run_scenario)
