"""Boots a Linux guest in QEMU under emulation, and controls it through QMP.

TWINDISK_TEST_KERNEL names the output directory of scripts/fetch-test-kernel.sh (default: .cache/test-kernel).
"""
import json
import os
import shutil
import socket
import subprocess
import tempfile
import threading

from pair_harness import cleanup_actions, poll_until, wait_until

KERNEL_DIRECTORY = os.path.abspath(os.environ.get("TWINDISK_TEST_KERNEL", ".cache/test-kernel"))
INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /mnt /tmp
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs devtmpfs /dev
stty -echo
for module in /modules/*.ko; do insmod "$module"; done
echo 1 >/sys/devices/system/cpu/cpu1/online
sh /script
echo "script exit status $?"
poweroff -f
"""


def build_initramfs(directory, script, program_paths=()):
    root = tempfile.mkdtemp(dir=directory)
    shutil.copytree(f"{KERNEL_DIRECTORY}/modules", f"{root}/modules")
    os.mkdir(f"{root}/bin")
    for path in (shutil.which("busybox"), *program_paths):
        shutil.copy(path, f"{root}/bin/")
    for name, content in (("init", INIT_SCRIPT), ("script", script)):
        with open(f"{root}/{name}", "w") as file:
            file.write(content)
        os.chmod(f"{root}/{name}", 0o755)
    subprocess.run(f"find . | cpio --quiet -o -H newc >{root}.cpio", shell=True, cwd=root, check=True)
    shutil.rmtree(root)
    return f"{root}.cpio"


def build_vhost_arguments(socket_path, queue_count=4, name="disk", device_options=""):
    return [
        "-chardev",
        f"socket,id={name},reconnect=1,path={socket_path}",
        "-device",
        f"vhost-user-blk-pci,id={name}-device,chardev={name},num-queues={queue_count}{device_options}",
    ]


def build_vmstate_arguments(run_directory):
    return ["-object", f"dbus-vmstate,id=twindisk,id-list=twindisk,addr=unix:path={run_directory}/vmstate.sock"]


class Guest:
    def __init__(self, directory, initramfs_path, disk_arguments, save_path=None, machine="q35", allows_reboot=False):
        self.monitor_path, self.lines, self.monitor = tempfile.mktemp(suffix=".qmp", dir=directory), [], None
        # With a multiple of 256 KiB of memory, QEMU before 9.0 misses stores of an emulated CPU during a migration.
        command = [
            "qemu-system-x86_64",
            "-accel",
            "tcg",
            "-machine",
            f"{machine},memory-backend=memory",
            "-smp",
            "2",
            "-m",
            "262152K,slots=16,maxmem=4G",
            "-object",
            "memory-backend-memfd,id=memory,size=262152K,share=on",
            "-nodefaults",
            "-nic",
            "none",
            "-display",
            "none",
            "-serial",
            "stdio",
            "-kernel",
            f"{KERNEL_DIRECTORY}/vmlinux",
            "-initrd",
            initramfs_path,
            "-qmp",
            f"unix:{self.monitor_path},server=on,wait=off",
            "-append",
            "maxcpus=1 console=ttyS0 cryptomgr.notests quiet panic=-1 no_timer_check memhp_default_state=online_movable",
            *disk_arguments,
        ]
        command += ["-incoming", f"exec:cat {save_path}"] if save_path else []
        command += [] if allows_reboot else ["-no-reboot"]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace"
        )
        cleanup_actions.append(self.kill_process)
        threading.Thread(target=lambda: [self.lines.append(line.rstrip()) for line in self.process.stdout], daemon=True).start()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def find_line(self, text, first_index=0):
        return next((line for line in self.lines[first_index:] if text in line), None)

    def wait_for_line(self, text, timeout=90, first_index=0):
        if not (line := poll_until(lambda: self.find_line(text, first_index), timeout)):
            raise TimeoutError(f"the guest did not print {text!r} within {timeout} s: {self.lines[-10:]}")
        return line

    def send_line(self, line=""):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def run_monitor_command(self, name, timeout=120, **arguments):
        if self.monitor is None:
            wait_until(lambda: os.path.exists(self.monitor_path), 20, "the QMP socket exists")
            self.monitor_socket = socket.socket(socket.AF_UNIX)
            self.monitor_socket.connect(self.monitor_path)
            self.monitor = self.monitor_socket.makefile("rw")
            self.run_monitor_command("qmp_capabilities")
        self.monitor_socket.settimeout(timeout)
        self.monitor.write(json.dumps({"execute": name, "arguments": arguments}) + "\n")
        self.monitor.flush()
        while True:
            reply = json.loads(self.monitor.readline())
            if "error" in reply:
                raise RuntimeError(f"QMP command {name} failed: {reply['error']}")
            if "return" in reply:
                return reply["return"]

    def save_state(self, path, is_live=False):
        """Write the VM's state to path and end QEMU. `virsh save` pauses the VM first, as is_live=False does."""
        if not is_live:
            self.run_monitor_command("stop")
        self.run_monitor_command("migrate-set-parameters", **{"max-bandwidth": 1 << 32})
        self.run_monitor_command("migrate", uri=f"exec:cat >{path}")
        status = wait_until(
            lambda: (s := self.run_monitor_command("query-migrate").get("status")) in ("completed", "failed") and s,
            120,
            "the migration ends",
        )
        if status != "completed":
            raise RuntimeError(f"the migration ended with status {status}: {self.lines[-5:]}")
        self.run_monitor_command("quit")
        self.process.wait(30)

    def resume_restored(self):
        wait_until(lambda: self.run_monitor_command("query-status")["status"] != "inmigrate", 60, "the saved state is loaded")
        self.run_monitor_command("cont")
