#!/usr/bin/python3
"""Both nodes lose power during a write that has reached both images, but no log. The script creates that state by writing to the images
while the nodes are down. The pair returns and can fail over, and the primary dies before the marked region is compared.
Slow reads of that region stand in for the size of a real pair.

Expected: the survivor serves the old or the new version. --control omits the interrupted write.
"""
import signal

from fault_directory import READ, create_fault_pair
from pair_harness import BLOCK_SIZE, record_violation, run_main
from scenario_helpers import IS_CONTROL, cut_power, write_file_blocks

REGION_INDEX = (90 << 30) // BLOCK_SIZE
SLOW_INDEXES = range(REGION_INDEX + 65536, REGION_INDEX + 65536 + 16384)


def run_scenario():
    pair, index = create_fault_pair(), SLOW_INDEXES[-1]
    paths = pair.create_volume("100G")
    pair.a.write_blocks("old", SLOW_INDEXES)
    pair.a.write_blocks("old", range(4096))  # Each start reads the newest writes, which must not be slow.
    pair.signal_nodes(signal.SIGTERM)
    pair.start_nodes()
    pair.wait_in_sync().write_blocks("recent", [REGION_INDEX])
    pair.a.write_blocks("recent", range(4096))
    cut_power(pair)
    for node, path in zip(pair.nodes, paths):
        node.disk.set_rule(0, READ, "vm.img", start=SLOW_INDEXES.start * BLOCK_SIZE, error=0, delay_ms=1500)
        if not IS_CONTROL:
            write_file_blocks(path, "new", [index])
    pair.start_nodes()
    primary = pair.wait_in_sync()
    primary.kill_process()
    survivor = pair.b if primary is pair.a else pair.a
    survivor.disk.clear_rules()
    survivor.wait_serving()
    versions = survivor.read_versions([index])
    if set(versions) - {"old", "new"}:
        record_violation(f"expected version old or new from the survivor's undamaged image, got {versions}")


run_main(run_scenario)
