#!/usr/bin/python3
"""A VM on vhost-user is saved to a file. A second VM then boots on the volume and writes it. The first VM is restored.

The guest is a boot sector. It reads a counter from sector 8 once, and then keeps incrementing and writing it, as a page cache would.
Expected (promise 6): the restored VM is refused, so the counter never decreases. --control boots no second VM.
"""
import os
import subprocess
import time

from pair_harness import MIB, Pair, cleanup_actions, log_event, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, log_status

GUEST_SOURCE = """
.code16
    xor %ax, %ax; mov %ax, %ds; mov %dl, 0x7000
    mov $0x42, %ah; call transfer_sector
1:  incl 0x8000; mov $0x4300, %ax; call transfer_sector
    sti; hlt; jmp 1b
transfer_sector:
    mov 0x7000, %dl; mov $packet, %si; movw $1, 2(%si); int $0x13; ret
.balign 4
packet: .word 16, 1, 0x8000, 0; .quad 8
.org 510; .word 0xaa55
"""


def start_vm(pair, *arguments):
    command = (
        "qemu-system-x86_64 -accel tcg -machine q35,memory-backend=memory -m 64M -nodefaults -display none -monitor stdio -object memory-backend-memfd,id=memory,size=64M,share=on "
        f"-chardev socket,id=disk,path={pair.a.directory}/vhost/vm.sock,reconnect=1 -device vhost-user-blk-pci,chardev=disk,num-queues=1,bootindex=0"
    )
    process = subprocess.Popen([*command.split(), *arguments], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    cleanup_actions.append(process.kill)
    return process


def run_scenario():
    pair = Pair()
    image_path, state_path = pair.create_volume(16 * MIB)[0], f"{pair.directory}/state"
    subprocess.run(
        f"cd {pair.directory} && as -o guest.o && ld -Ttext=0x7c00 -e 0x7c00 --oformat=binary -o guest guest.o",
        shell=True,
        input=GUEST_SOURCE.encode(),
        check=True,
    )
    handle = pair.a.open_export()
    handle.pwrite(open(f"{pair.directory}/guest", "rb").read()[:512], 0)
    handle.shutdown()

    def read_counter():
        with open(image_path, "rb") as image:
            return int.from_bytes(os.pread(image.fileno(), 4, 8 * 512), "little")

    process = start_vm(pair)
    wait_until(lambda: read_counter() > 10, 30, "the first VM writes")
    process.communicate(f'stop\nmigrate "exec:cat >{state_path}"\nquit\n', 30)
    log_event(f"saved the first VM at counter={read_counter()}")
    if not IS_CONTROL:
        process, saved_counter = start_vm(pair), read_counter()
        wait_until(lambda: read_counter() > saved_counter + 100, 30, "the second VM writes")
        process.communicate("quit\n", 30)
    last_counter = read_counter()
    process = start_vm(pair, "-incoming", f"exec:cat {state_path}")
    time.sleep(2)
    process.stdin.write("cont\n")
    process.stdin.flush()
    poll_until(lambda: read_counter() != last_counter, 10)
    log_event(f"counter before the restore={last_counter}, after it={(counter := read_counter())}")
    log_status(pair.a)
    if counter < last_counter:
        record_violation("the restored VM was admitted, and has overwritten the acknowledged writes of the second VM")


run_main(run_scenario)
