#!/usr/bin/python3
"""A VM's disk is hot-plugged, so its volume has had no device stop. a is cut off, b takes over, and the VM on a is saved.

An NBD client writes on b. a reboots and rejoins, and a switchover returns the role.
Expected: the restore of the save is refused. --control attaches the disk at the boot.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import Pair, record_violation, run_main, wait_until
from rejoin_guest_steps import write_name
from scenario_helpers import IS_CONTROL, clear_run_directory

REFUSAL_MESSAGE = "restored from a save after"
GUEST_SCRIPT = """
echo ready
while read name; do
    until [ -b /dev/vda ]; do echo 1 >/sys/bus/pci/rescan; sleep 0.2; done
    echo "$name" | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct; echo "written $name"
done
"""


def run_scenario():
    pair = Pair(has_proxies=True)
    a, b = pair.nodes
    pair.create_volume("16M")
    save_path, initramfs_path = f"{pair.directory}/state", build_initramfs(pair.directory, GUEST_SCRIPT)
    arguments = build_vhost_arguments(f"{a.directory}/vhost/vm.sock", 1, device_options=",addr=5")
    guest = Guest(pair.directory, initramfs_path, arguments if IS_CONTROL else arguments[:2], machine="pc")
    guest.wait_for_line("ready")
    if not IS_CONTROL:
        guest.run_monitor_command(
            "device_add", driver="vhost-user-blk-pci", id="disk-device", chardev="disk", addr="5", **{"num-queues": 1}
        )
    write_name(guest, "first")
    pair.wait_in_sync()
    a.witness_proxy.set_cut(True)
    pair.cut_link()
    b.wait_serving()
    guest.save_state(save_path)
    b.write_blocks("second", [0])
    a.stop_process()
    clear_run_directory(a)
    a.witness_proxy.set_cut(False)
    pair.cut_link(False)
    a.start_process()
    pair.wait_in_sync().run_command("switchover")
    pair.wait_in_sync()
    guest = Guest(pair.directory, initramfs_path, arguments, save_path, machine="pc")
    guest.resume_restored()
    guest.send_line("restored")
    wait_until(lambda: guest.find_line("written restored") or REFUSAL_MESSAGE in a.read_log(), 60, "the VM writes or is refused")
    guest.kill_process()
    if REFUSAL_MESSAGE not in a.read_log():
        record_violation(f"the stale save was admitted, and block 0 is {bytes(a.open_export().pread(9, 0))}")


run_main(run_scenario)
