#!/usr/bin/python3
"""Usage: switchover|reboot|wrap [control]

A Linux guest writes its name to block 0, and is saved. A later VM overwrites the block and is ended. The save is restored, and writes.
Expected (C1, docs/vhost-user.md): it is refused, since the volume was written on this node in this term.
switchover, reboot: the later VM is a second boot after that event, with the same requests. control: no such event.
wrap: the later VM is the first restore of the save, and issues 65,536 writes. control: 65,535.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import Pair, log_event, poll_until, record_violation, run_main
from scenario_helpers import clear_run_directory

GUEST_SCRIPT = """
echo ready
while read name count; do
    echo "$name" | dd of=/dev/vda bs=4k conv=sync oflag=direct
    [ $count = 1 ] && dd if=/dev/null of=/dev/vda conv=fsync
    if [ $count -gt 1 ]; then
        for index in 1 2 3 4 5 6 7; do dd if=/dev/zero of=/dev/vda bs=4k seek=$((index * 9000)) count=8192 oflag=direct & done
        dd if=/dev/zero of=/dev/vda bs=4k seek=8 count=$((count - 1 - 7 * 8192)) oflag=direct; wait
    fi
    echo "written $name"
done
"""


def run_scenario(variant="switchover", control=""):
    pair = Pair(settings={"peer_timeout": "2s", "takeover_timeout": "12s"})
    pair.create_volume("512M")
    initramfs_path, save_path, primary = build_initramfs(pair.directory, GUEST_SCRIPT), f"{pair.directory}/state", pair.a

    def start_guest(path=None):
        guest = Guest(pair.directory, initramfs_path, build_vhost_arguments(f"{primary.directory}/vhost/vm.sock", 1), path)
        guest.resume_restored() if path else guest.wait_for_line("ready")
        return guest

    def write_name(guest, name, count=1):
        guest.send_line(f"{name} {count}")
        guest.wait_for_line(f"written {name}", 220)
        return guest

    def read_name():
        with open(primary.get_image_path(), "rb") as image:
            return image.readline()

    write_name(start_guest(), "first").save_state(save_path)
    if variant == "switchover" and not control:
        pair.a.run_command("switchover")
    elif variant == "reboot" and not control:
        for node in pair.nodes:
            node.stop_process()
        clear_run_directory(*pair.nodes)
        pair.start_nodes()
    primary = pair.wait_in_sync()
    guest = (
        write_name(start_guest(save_path), "second", 65536 - bool(control)) if variant == "wrap" else write_name(start_guest(), "second")
    )
    guest.run_monitor_command("quit")
    guest.process.wait(30)
    log_event(f"block 0 before the restore: {read_name()}")
    guest = start_guest(save_path)
    guest.send_line("stale 1")
    poll_until(lambda: guest.find_line("written stale") or "restored from a save after" in primary.read_log(), 20)
    if read_name() != b"second\n":
        record_violation(f"the stale VM was admitted on {primary.name}; block 0: {read_name()}")
    elif "restored from a save after" not in primary.read_log():
        raise RuntimeError(f"the VM was neither refused nor has written: {guest.lines[-5:]}")


run_main(run_scenario)
