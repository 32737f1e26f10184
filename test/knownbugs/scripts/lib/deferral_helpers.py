"""Steps that leave one block deferred by a resync, because one node cannot read it."""
import errno
import time

from fault_directory import READ, SYNC, create_fault_pair
from pair_harness import BLOCK_SIZE, MIB, log_event, make_block, wait_until

INDEX = 50


def create_written_pair(has_volatile_cache=False):
    """Return a pair whose first 100 blocks hold the flushed version old, and the paths of its images."""
    pair = create_fault_pair(has_volatile_cache=has_volatile_cache)
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", range(100))
    time.sleep(4)
    return pair, [f"{node.disk.backing_path}/volumes/vm.img" for node in pair.nodes]


def fail_reads(node):
    node.disk.set_rule(0, READ, "vm.img", INDEX * BLOCK_SIZE, (INDEX + 1) * BLOCK_SIZE)


def write_unsynced(pair, nodes):
    """Write version new, and wait for the logs' commits. Rule 1 of nodes blocks their image syncs, so that none covers the write."""
    handle = pair.a.open_export()
    for node in nodes:
        node.disk.set_rule(1, SYNC, "vm.img", error=errno.EIO, delay_ms=1000)
    handle.pwrite(make_block("new", INDEX), INDEX * BLOCK_SIZE)
    log_event("a acknowledged version new, without a flush")
    time.sleep(0.3)
    return handle


def wait_linked(pair):
    time.sleep(1)
    wait_until(
        lambda: all(node.get_status().get("state") == "in-sync" for node in pair.nodes) and pair.find_primary(),
        70,
        "both nodes are in-sync",
    )
    time.sleep(1)
    return pair.find_primary()
