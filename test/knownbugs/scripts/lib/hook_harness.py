"""A pair with the shipped hooks and real QEMU guests, in private mount, PID and network namespaces.

Run as root. TWINDISK_HOOKS is the directory of the hooks; its default is packaging/hooks beside TWINDISK_BIN.
"""
import os
import struct
import subprocess
import sys
import time

from pair_harness import TWINDISK, Pair

if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
if os.fork():  # PID 1 reaps the daemonized QEMU processes.
    while (result := os.wait())[0] != 2:
        pass
    os._exit(os.waitstatus_to_exitcode(result[1]) & 255)

HOOK_DIRECTORY = os.path.abspath(os.environ.get("TWINDISK_HOOKS", os.path.join(os.path.dirname(TWINDISK), "../packaging/hooks")))
# A boot sector that writes (write_count, error_count, phase) to sector 8 nine times a second. After an ACPI power button
# event it sets phase 1, continues for the number of writes at offset 508, sets phase 2, and powers off.
BOOT_CODE = bytes.fromhex(
    "31c08ed88ed0bc007cfb8816007066c70600800000000066c70604800000000066c706088000000000ba0206b80001ef8b3efc7df4f4e82800ba0006eda9000174f2c606088001f4f4e815004f75f8c606088002e80a00ba0406b80020eff4ebfd66ff060080c706827c0100be807c8a160070b80043cd13730566ff060480c310000100008000000800000000000000"
)
PHASES = ["running", "shutting down", "shut down cleanly"]
QEMU_ARGUMENTS = """qemu-system-x86_64
-machine
q35,accel=tcg,memory-backend=memory
-m
32M
-object
memory-backend-memfd,id=memory,size=32M,share=on
-display
none
-nodefaults
-chardev
socket,id=disk0,path=@VHOST_DIRECTORY@/{socket_name},@RECONNECT@
-device
vhost-user-blk-pci,chardev=disk0,num-queues=1
"""
DOMAIN_XML = """<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory><vcpu cpuset='{cpus}'>1</vcpu>
<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
<os><type arch='x86_64' machine='q35'>hvm</type></os><features><acpi/></features>
<devices><controller type='usb' model='none'/><memballoon model='none'/>{disk}</devices></domain>"""
subprocess.run("ip link set lo up && mount -t tmpfs tmpfs /run", shell=True, check=True)


def start_libvirtd(node_name):
    """Start a libvirtd with default limits in its own mount namespace, and return its URI."""
    directory = f"/run/libvirt-{node_name}"
    os.makedirs(f"{directory}/run")
    subprocess.run(
        [
            "unshare",
            "--mount",
            "sh",
            "-ec",
            f"""
        mkdir -p {directory}/etc {directory}/work; mount -t overlay overlay -o lowerdir=/etc,upperdir={directory}/etc,workdir={directory}/work /etc
        mount -t tmpfs tmpfs /var; mkdir -p /var/lib /var/log/libvirt /var/cache /var/tmp /etc/libvirt /run/libvirt; ln -s /run /var/run; mount --bind {directory}/run /run/libvirt
        getent passwd libvirt-qemu >/dev/null || echo 'libvirt-qemu:x:64055:64055::/:/bin/false' >>/etc/passwd
        getent group libvirt-qemu >/dev/null || echo 'libvirt-qemu:x:64055:' >>/etc/group
        printf 'user="root"\\ngroup="root"\\nnamespaces=[]\\ncgroup_controllers=[]\\nsecurity_driver="none"\\nstdio_handler="file"\\n' >/etc/libvirt/qemu.conf
        echo 'auth_unix_rw="none"' >/etc/libvirt/libvirtd.conf
        libvirtd --daemon --pid-file {directory}/pid""",
        ],
        check=True,
    )
    uri = f"qemu+unix:///system?socket={directory}/run/libvirt-sock"
    subprocess.run(["virsh", "--connect", uri, "capabilities"], check=True, stdout=subprocess.DEVNULL)
    return uri


class HookPair(Pair):
    """A pair whose nodes use the hook named hook_name for all four events."""

    def __init__(self, hook_name, **options):
        super().__init__(is_started=False, **options)
        self.hook_name = hook_name
        for node in self.nodes:
            node.definition_directory = f"{node.directory}/definitions"
            os.mkdir(node.definition_directory)
            node.uri = start_libvirtd(node.name) if hook_name == "libvirt-domains" else None
            for key in ("on_promote", "on_demote", "on_check", "on_quorum"):
                node.set_setting(key, [f"{HOOK_DIRECTORY}/{hook_name}", node.definition_directory] + ([node.uri] if node.uri else []))
        self.witness.start_process()
        self.start_nodes()
        self.wait_in_sync()

    def define_vm(self, name, volume=None, shutdown_seconds=1):
        """Create a bootable volume, and define the VM on both nodes with the output of `volume xml`."""
        volume, primary = volume or name, self.find_primary()
        self.create_volume("16M", volume)
        handle = primary.open_export(volume)
        handle.pwrite(BOOT_CODE.ljust(508, b"\0") + struct.pack("<H", int(shutdown_seconds * 9) + 1) + b"\x55\xaa", 0)
        handle.shutdown()
        disk = primary.run_command("volume", "xml", volume).stdout
        for node in self.nodes:
            if node.uri:
                cpus = ",".join(map(str, os.sched_getaffinity(0)))
                path, text = f"{name}.xml", DOMAIN_XML.format(name=name, cpus=cpus, disk=disk.replace(primary.directory, node.directory))
            else:
                path, text = f"{name}.args", QEMU_ARGUMENTS.format(socket_name=disk.split("/vhost/")[1].split('"')[0])
            with open(f"{node.definition_directory}/{path}", "w") as file:
                file.write(text)


def read_guest_state(node, volume):
    """Return (write_count, error_count, phase) from the node's image."""
    with open(node.get_image_path(volume), "rb") as image:
        write_count, error_count, phase = struct.unpack("<III", os.pread(image.fileno(), 12, 4096))
    return write_count, error_count, PHASES[phase]


def list_writing_volumes(node, volumes, seconds=1):
    before = [read_guest_state(node, volume) for volume in volumes]
    time.sleep(seconds)
    return [volume for volume, state in zip(volumes, before) if read_guest_state(node, volume) != state]


def run_virsh(node, *arguments, timeout=30):
    return subprocess.run(
        ["virsh", "--quiet", "--connect", node.uri, *arguments], capture_output=True, text=True, timeout=timeout
    ).stdout.strip()


LINUX_INIT = """#!/busybox sh
/busybox mkdir -p /dev; /busybox mount -t devtmpfs devtmpfs /dev
for module in /0[0-5]-*.ko; do /busybox insmod $module; done
write_count=0 error_count=0
while :; do
    write_count=$((write_count + 1))
    printf "\\\\$(printf %o $((write_count % 256)))\\\\$(printf %o $((write_count / 256 % 256)))\\\\0\\\\0\\\\$(printf %o $((error_count % 256)))" |
        /busybox dd of=/dev/vda bs=4k seek=1 conv=sync oflag=direct 2>/dev/null || error_count=$((error_count + 1))
    /busybox usleep 100000
done
"""


def convert_to_linux(pair, name):
    """Make VM name boot the kernel of scripts/fetch-test-kernel.sh, whose guest writes the same counters as BOOT_CODE."""
    kernel_directory = os.path.abspath(
        os.environ.get("TWINDISK_KERNEL_DIRECTORY", os.path.join(os.path.dirname(TWINDISK), "../.cache/test-kernel"))
    )
    if not os.path.exists("/run/initramfs"):
        os.mkdir("/run/initramfs")
        with open("/run/initramfs/init", "w") as file:
            file.write(LINUX_INIT)
        subprocess.run(
            f"chmod +x init && cp $(command -v busybox) {kernel_directory}/modules/* . && find . | busybox cpio -o -H newc >../initramfs.cpio 2>/dev/null",
            shell=True,
            check=True,
            cwd="/run/initramfs",
        )
    kernel, initrd, command_line = (
        f"{kernel_directory}/vmlinux",
        "/run/initramfs.cpio",
        "quiet cryptomgr.notests nowatchdog no_timer_check tsc=reliable",
    )
    for node in pair.nodes:
        path = f"{node.definition_directory}/{name}.{'xml' if node.uri else 'args'}"
        text = open(path).read()
        if node.uri:
            text = text.replace(">32<", ">128<").replace(
                "</os>", f"<kernel>{kernel}</kernel><initrd>{initrd}</initrd><cmdline>{command_line}</cmdline></os>"
            )
        else:
            text = text.replace("32M", "128M") + f"-kernel\n{kernel}\n-initrd\n{initrd}\n-append\n{command_line}\n"
        with open(path, "w") as file:
            file.write(text)
