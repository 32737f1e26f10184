#!/usr/bin/python3
"""A Linux guest on NBD writes its name to block 0, and is saved. A second VM writes its name. The first is restored, and writes again.

Expected (promise 6): the second VM's block stays. --control uses vhost-user.
"""
from guest_vm import Guest, build_initramfs, build_nbd_arguments, build_vhost_arguments
from pair_harness import Pair, poll_until, record_violation, run_main
from scenario_helpers import IS_CONTROL

GUEST_SCRIPT = """
echo booted; read name
while :; do echo "$name" | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct; echo "synced $count"; read count; done
"""


def boot_guest(arguments, name, write_count):
    guest = Guest(*arguments)
    guest.wait_for_line("booted")
    guest.send_line(name)
    for count in range(write_count):
        guest.send_line(f"#{count}")
        guest.wait_for_line(f"synced #{count}")
    return guest


def run_scenario():
    pair = Pair()
    image_path, save_path = pair.create_volume("16M")[0], f"{pair.directory}/state"
    directory = pair.a.directory
    disk = build_vhost_arguments(f"{directory}/vhost/vm.sock") if IS_CONTROL else build_nbd_arguments(f"{directory}/nbd.sock", "vm")
    arguments = (pair.directory, build_initramfs(pair.directory, GUEST_SCRIPT), disk)
    boot_guest(arguments, "first", 1).save_state(save_path)
    guest = boot_guest(arguments, "second", 5)
    guest.run_monitor_command("quit")
    guest.process.wait(30)
    guest = Guest(*arguments, save_path)
    guest.resume_restored()
    guest.send_line("again")
    poll_until(lambda: guest.find_line("synced again"), 15)
    with open(image_path, "rb") as image:
        if image.readline() == b"first\n":
            record_violation("the restored VM has overwritten the flushed block of the second VM")


run_main(run_scenario)
