"""Steps of the scenarios that save a VM before a rejoin, and restore it afterwards."""
from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import log_event, wait_until

GUEST_SCRIPT = """
echo ready
while read name; do echo "$name" | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct; echo "written $name"; done
"""


def start_guest(pair, node, save_path=None):
    arguments = build_vhost_arguments(f"{node.directory}/vhost/vm.sock", 1)
    guest = Guest(pair.directory, build_initramfs(pair.directory, GUEST_SCRIPT), arguments, save_path)
    guest.resume_restored() if save_path else guest.wait_for_line("ready")
    return guest


def write_name(guest, name):
    guest.send_line(name)
    guest.wait_for_line(f"written {name}")
    return guest


def quit_guest(guest):
    guest.run_monitor_command("quit")
    guest.process.wait(30)


def is_restore_refused(pair, node, save_path):
    def count_refusals():
        return node.read_log().count("restored from a save after")

    refusal_count = count_refusals()
    guest = start_guest(pair, node, save_path)
    guest.send_line("restored")
    wait_until(lambda: guest.find_line("written restored") or count_refusals() > refusal_count, 30, "the restored VM writes or is refused")
    guest.kill_process()
    log_event(f"is_refused={count_refusals() > refusal_count} on {node.name}")
    return count_refusals() > refusal_count
