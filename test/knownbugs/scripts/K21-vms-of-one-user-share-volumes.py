#!/usr/bin/python3
"""A VM runs as a user that no hook has listed, like a libvirt domain without a <seclabel>. Another process of that user opens its volume.

Expected: it cannot read that volume. --control gives the second process another user.
"""
import os
import subprocess

from guest_vm import build_nbd_arguments
from pair_harness import MIB, Pair, log_event, record_violation, run_main
from scenario_helpers import IS_CONTROL

USER_ID, OTHER_USER_ID, VM_GROUP_ID = 61234, 61236, 61235


def run_scenario():
    pair = Pair(is_started=False)
    vhost_directory, socket_path = f"{pair.a.directory}/vhost", f"{pair.a.directory}/nbd.sock"
    os.makedirs(vhost_directory, exist_ok=True)
    for directory in (pair.directory, f"{pair.directory}/pair0", pair.a.directory):
        os.chmod(directory, 0o751)
    os.chown(vhost_directory, -1, VM_GROUP_ID)
    os.chmod(vhost_directory, 0o2750)  # The sockets take this group.
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    pair.create_volume(16 * MIB, "customer")
    pair.a.write_blocks("secret", [0], "customer")
    export_name = pair.a.get_status()["volumes"][0]["qualified_name"]
    options = {"group": VM_GROUP_ID, "extra_groups": [], "cwd": "/", "text": True}
    vm_command = ["qemu-system-x86_64", "-S", "-m", "32M", "-nodefaults", "-display", "none", "-qmp", "stdio"]
    vm_command += build_nbd_arguments(socket_path, export_name)
    with subprocess.Popen(vm_command, user=USER_ID, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as vm:
        try:
            vm.stdout.readline()
            print('{"execute": "qmp_capabilities"}', file=vm.stdin, flush=True)
            if "return" not in vm.stdout.readline():  # The reply follows the opening of the disk.
                raise RuntimeError("the VM has not started")
            command = ["qemu-io", "-r", "-f", "raw", "-c", "read -v 0 16", f"nbd+unix:///customer?socket={socket_path}"]
            result = subprocess.run(command, user=OTHER_USER_ID if IS_CONTROL else USER_ID, capture_output=True, timeout=30, **options)
        finally:
            vm.kill()
    log_event(result.stdout + result.stderr)
    if "secret" in result.stdout:
        record_violation("another process of the VM's user has read its volume")


run_main(run_scenario)
