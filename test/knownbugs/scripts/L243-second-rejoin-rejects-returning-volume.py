#!/usr/bin/python3
"""A volume that only a has returns to the promoted node b. a has lost its metadata. a dies when the resync starts, b is promoted again, and a rejoins again.

Usage: [erased|restored] [--control]. erased: a loses metadata/volumes, and its image is current. restored: a's data directory is restored without a reboot,
and the blocks that are read have not changed since the backup. Expected (R15, D2): they are served. --control omits the second promotion.
"""
import shutil
import time

from pair_harness import MIB, Pair, check_versions, log_event, read_image_versions, run_main, wait_until
from scenario_helpers import IS_CONTROL, force_promotion, restore_in_place

INDEXES = range(256)


def request_rejoin(node):
    wait_until(lambda: node.get_status().get("replica") == "diverged", 30, f"{node.name} is diverged")
    wait_until(
        lambda: node.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0, 30, "the rejoin is accepted"
    )


def run_scenario(variant="restored"):
    pair = Pair(has_proxies=True)
    a, b = pair.nodes
    pair.create_volume(4 * MIB, "first")
    b.stop_process()
    a.wait_degraded()
    paths = pair.create_volume(4 * MIB)
    a.write_blocks("flushed", INDEXES)
    a.stop_process()
    if variant == "erased":
        shutil.rmtree(f"{a.data_directory}/metadata/volumes")
    else:
        a.copy_store(f"{pair.directory}/backup")
        a.start_process()
        a.wait_degraded()
        a.write_blocks("later", range(1000, 1010))
        a.stop_process()
        for name in ("metadata", "volumes"):
            restore_in_place(f"{pair.directory}/backup/{name}", f"{a.data_directory}/{name}")
    b.start_process()
    force_promotion(b)
    resync_count = b.read_log().count("resync started")
    for node in pair.nodes:
        node.peer_proxy.should_cut = lambda: b.read_log().count("resync started") > resync_count
    a.start_process()
    request_rejoin(a)
    wait_until(lambda: any(node.peer_proxy.is_cut for node in pair.nodes), 30, "the resync has started")
    a.kill_process()
    for node in pair.nodes:
        node.peer_proxy.should_cut = lambda: False
    time.sleep(1)  # A proxy thread may still evaluate the previous should_cut.
    pair.cut_link(False)
    wait_until(lambda: "not connected" in str(b.get_status()["problems"]), 15, "b has lost its peer")
    if not IS_CONTROL:
        force_promotion(b)
    a.start_process()
    if not IS_CONTROL:
        request_rejoin(a)
    wait_until(lambda: (status := b.get_status()).get("state") == "in-sync" and status["serving"], 20, "b serves in sync")
    time.sleep(2)
    log_event(f"images={[read_image_versions(path, INDEXES) for path in paths]} reports={b.list_reports()}")
    check_versions(b, INDEXES, "flushed")


run_main(run_scenario)
