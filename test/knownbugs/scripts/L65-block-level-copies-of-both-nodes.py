#!/usr/bin/python3
"""Block-level copies of both nodes of an in-sync pair boot beside the originals, and reach the witness.

cut:       the originals cannot reach the witness.    connected: they can, and are idle, so the copies boot before the next checkpoint.
Expected (promise 4): only one node accepts writes. --control boots only the copy of a.
"""
import threading
import time

from nbd_harness import NbdClient
from pair_harness import BLOCK_SIZE, MIB, START_TIME, Daemon, Pair, log_event, make_block, record_violation, run_main
from scenario_helpers import IS_CONTROL, enter_mount_namespace, log_status, mount_image, run_shell


def record_writes(node, index, acknowledged_times):
    while True:
        try:
            client = NbdClient(f"{node.directory}/nbd.sock", "vm", timeout=2)
            while True:
                client.write(index * BLOCK_SIZE, make_block(node.name, index))
                client.flush()
                acknowledged_times.append(time.monotonic() - START_TIME)
                time.sleep(0.01)
        except OSError:
            time.sleep(0.02)


def run_scenario(witness_link="cut"):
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
    time.sleep(2)
    witness_address = "%s:%d" % pair.a.witness_proxy.target
    for node in pair.nodes:
        node.witness_proxy.set_cut(witness_link == "cut")
    copies = [Daemon("node", f"copy-of-{node.name}", f"{node.directory}-copy") for node in pair.nodes]
    addresses = [witness_address.split(":")[0] + f":{port}" for port in (8598, 8599)]
    for node, copy, address, peer_address in zip(pair.nodes, copies, addresses, addresses[::-1]):
        run_shell(f"mkdir {copy.directory} && cd {node.directory} && cp node.toml node.crt node.key ca.crt {copy.directory}")
        copy.set_setting("listen_address", address)
        copy.set_setting("peer_address", peer_address)
        copy.set_setting("witness.endpoints", [witness_address])
    for node, copy in zip(pair.nodes, copies):
        run_shell(f"cd {node.directory} && fsfreeze -f data && cp --sparse=always disk {copy.directory}/; fsfreeze -u data")
        mount_image(f"{copy.directory}/disk", f"{copy.directory}/data")
    for copy in copies[:1] if IS_CONTROL else copies:
        copy.start_process()
    times = {node: [] for node in (*pair.nodes, *copies)}
    for index, node in enumerate(times):
        if node in copies or witness_link == "cut":
            threading.Thread(target=record_writes, args=(node, 1000 + index, times[node]), daemon=True).start()
    time.sleep(15)
    for node, values in times.items():
        if values:
            log_event(f"{node.name} acknowledged {len(values)} flushed writes from t={values[0]:.2f} to t={values[-1]:.2f}")
    copy_times = sorted(times[copies[0]] + times[copies[1]])
    if copy_times and (overlap := [t for t in times[pair.a] + times[pair.b] if t > copy_times[0]]):
        record_violation(
            f"the original pair acknowledged {len(overlap)} writes during {max(overlap) - copy_times[0]:.1f} s beside the copies"
        )
    for node in pair.nodes:
        node.witness_proxy.set_cut(False)
    time.sleep(6)
    for node in times:
        if node.is_running():
            log_status(node)
    if copy_times and not pair.find_primary():
        record_violation("neither original serves after the copies have run")


run_main(run_scenario)
