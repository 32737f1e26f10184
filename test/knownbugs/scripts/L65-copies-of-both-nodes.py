#!/usr/bin/python3
"""Both nodes of an in-sync pair stop cleanly, and their disks are copied. The originals start again, and cannot reach the witness.
The copies boot at other addresses, and can.

Expected (promise 4): only one node accepts writes. --control boots only the copy of a.
"""
import signal
import socket

from pair_harness import MIB, Daemon, Pair, poll_until, record_violation, run_main, wait_until
from scenario_helpers import IS_CONTROL, enter_mount_namespace, mount_image, run_shell


def run_scenario():
    enter_mount_namespace()
    pair = Pair(has_proxies=True, is_started=False)
    for node in pair.nodes:
        node.data_directory = f"{node.directory}/data"
        run_shell(f"cd {node.directory} && truncate -s 128M disk && mkfs.ext4 -q -b 4096 disk")
        mount_image(f"{node.directory}/disk", node.data_directory)
        run_shell(f"cd {node.directory} && cp -a metadata data/")
        node.set_setting("data_directory", "data")
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(100))
    for node in pair.nodes:
        node.witness_proxy.set_cut(True)
    pair.signal_nodes(signal.SIGTERM)
    host, port = pair.a.witness_proxy.target
    copies = [Daemon("node", f"copy-of-{node.name}", f"{node.directory}-copy") for node in pair.nodes]
    with socket.create_server((host, 0)) as first, socket.create_server((host, 0)) as second:
        addresses = ["%s:%d" % listener.getsockname() for listener in (first, second)]
    for node, copy, address, peer_address in zip(pair.nodes, copies, addresses, addresses[::-1]):
        run_shell(f"mkdir {copy.directory} && cd {node.directory} && cp node.toml node.crt node.key ca.crt {copy.directory}")
        copy.set_setting("listen_address", address)
        copy.set_setting("peer_address", peer_address)
        copy.set_setting("witness.endpoints", [f"{host}:{port}"])
        run_shell(f"cd {node.directory} && fsfreeze -f data && cp --sparse=always disk {copy.directory}/; fsfreeze -u data")
        mount_image(f"{copy.directory}/disk", f"{copy.directory}/data")
    pair.start_nodes()
    original = wait_until(pair.find_primary, 30, "an original serves")
    for copy in copies[:1] if IS_CONTROL else copies:
        copy.start_process()
    if copy := poll_until(lambda: next((copy for copy in copies if copy.get_status().get("serving")), None), 30):
        for node in (copy, original, copy):
            node.write_blocks(node.name, range(100))
        record_violation("an original and a copy acknowledged flushed writes alternately")


run_main(run_scenario)
