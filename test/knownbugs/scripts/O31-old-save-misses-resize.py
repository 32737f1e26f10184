#!/usr/bin/python3
"""Usage: stops|boot|upgrade [--control]

A volume is grown while its VM is paused, and the VM is saved and restored.
stops: before the restore, another VM reads a block, and is paused 70 times. --control pauses it 7 times.
boot: the same guest is booted, paused and ended before the restore, so it stops at equal positions. With --control it also reads a block.
upgrade: the VM is saved under 0.3.0. --control uses the current release from the start.
Expected (docs/vhost-user.md): the guest sees the new size when its device starts.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import MIB, Pair, record_violation, run_main
from releases import select_release
from scenario_helpers import IS_CONTROL

# The guest's clock gives the announcement 5 s, however slow the host is.
GUEST_SCRIPT = """
echo ready
while read command; do
    case $command in
    read) dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct && echo "read succeeded" ;;
    size) sleep 5; echo "size=$(blockdev --getsize64 /dev/vda)" ;;
    esac
done
"""


def run_scenario(variant):
    select_release("0.3.0" if variant == "upgrade" and not IS_CONTROL else None)
    pair = Pair()
    pair.create_volume(64 * MIB)
    initramfs_path, save_path = build_initramfs(pair.directory, GUEST_SCRIPT), f"{pair.directory}/saved"

    def start_guest(path=None):
        guest = Guest(pair.directory, initramfs_path, build_vhost_arguments(f"{pair.wait_in_sync().directory}/vhost/vm.sock", 1), path)
        guest.resume_restored() if path else guest.wait_for_line("ready")
        return guest

    guest = start_guest()
    guest.run_monitor_command("stop")
    pair.wait_in_sync().run_command("volume", "resize", "vm", "--size", 128 * MIB)
    guest.save_state(save_path)
    if variant != "upgrade":
        guest = start_guest()
        if variant == "stops" or IS_CONTROL:
            guest.send_line("read")
            guest.wait_for_line("read succeeded")
        for command in ["stop", "cont"] * (70 if variant == "stops" and not IS_CONTROL else 7) + ["quit"]:
            guest.run_monitor_command(command)
        guest.process.wait(30)
    else:
        pair.b.stop_process()
        pair.a.stop_process()
        select_release()
        pair.witness.stop_process()
        pair.witness.start_process()
        pair.start_nodes()
    guest = start_guest(save_path)
    guest.send_line("size")
    if (line := guest.wait_for_line("size=")) != f"size={128 * MIB}":
        record_violation(f"expected size={128 * MIB} in the guest, got {line}")


run_main(run_scenario)
