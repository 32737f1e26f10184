#!/usr/bin/python3
"""A Linux guest on vhost-user writes its name to block 0, and is saved. A second VM does the same, and is ended. The first is restored, and writes again.

Expected (promise 6): the second VM's block stays. With --control, the second VM writes twice, so its queue stops at another position.
"""
from guest_vm import Guest, build_initramfs, build_vhost_arguments
from pair_harness import Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL

GUEST_SCRIPT = """
echo booted
while read name; do echo "$name" | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct; echo "synced $name"; done
"""


def boot_guest(arguments, names):
    guest = Guest(*arguments)
    guest.wait_for_line("booted")
    for name in names:
        guest.send_line(name)
        guest.wait_for_line(f"synced {name}")
    return guest


def run_scenario():
    pair = Pair()
    image_path, save_path = pair.create_volume("16M")[0], f"{pair.directory}/state"
    disk = build_vhost_arguments(f"{pair.a.directory}/vhost/vm.sock", queue_count=1)
    arguments = (pair.directory, build_initramfs(pair.directory, GUEST_SCRIPT), disk)
    boot_guest(arguments, ["first"]).save_state(save_path)
    guest = boot_guest(arguments, ["extra", "second"] if IS_CONTROL else ["second"])
    guest.run_monitor_command("quit")
    guest.process.wait(30)
    guest = Guest(*arguments, save_path)
    guest.resume_restored()
    guest.send_line("restored")
    poll_until(lambda: guest.find_line("synced restored"), 15)
    with open(image_path, "rb") as image:
        if image.readline() == b"restored\n":
            record_violation("the restored VM has overwritten the flushed block of the second VM")


run_main(run_scenario)
