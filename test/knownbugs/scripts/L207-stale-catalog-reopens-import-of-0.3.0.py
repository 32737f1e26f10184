#!/usr/bin/python3
"""Under 0.3.0, an import finishes, and node b then writes to the volume alone. b's catalog is restored from the time of the import.
b is upgraded and promoted by force, and a rejoins.

Expected: b's flushed writes are served. --control uses the current release from the start.
"""
import threading
from pathlib import Path

from fault_directory import WRITE, create_fault_pair
from pair_harness import BLOCK_SIZE, check_versions, run_main, wait_until
from releases import select_release
from scenario_helpers import IS_CONTROL, clear_run_directory, force_promotion, write_file_blocks

INDEXES = range(100)


def read_catalogs(node):
    return {path: path.read_bytes() for path in Path(node.data_directory).glob("metadata/catalog*")}


def run_scenario():
    select_release(None if IS_CONTROL else "0.3.0")
    pair = create_fault_pair()
    a, b = pair.nodes
    source_path = Path(f"{pair.directory}/source.raw")
    source_path.touch()
    write_file_blocks(source_path, "old", range(1024))
    b.disk.set_rule(0, WRITE, "vm.img", 0, BLOCK_SIZE, error=0, delay_ms=2000)
    importer = threading.Thread(target=a.run_command, args=("volume", "import", "vm", source_path, "--format", "raw", "--sparse"))
    importer.start()
    wait_until(b.disk.get_hit_count, 30, "the import has begun")
    stale_catalogs = read_catalogs(b)
    b.disk.clear_rules()
    importer.join()
    if stale_catalogs == read_catalogs(b):
        raise RuntimeError("the import has ended before the catalog was copied")
    pair.wait_in_sync()
    a.kill_process()
    b.wait_degraded()
    b.write_blocks("new", INDEXES)
    b.stop_process()
    for path, content in stale_catalogs.items():
        path.write_bytes(content)
    clear_run_directory(a, b)
    select_release()
    b.start_process()
    force_promotion(b)
    a.start_process()

    def is_rejoined():
        return pair.is_in_sync() or a.run_command("rejoin", "--discard-local-writes", "--yes", check=False).returncode == 0

    wait_until(is_rejoined, 60, "a rejoins")
    check_versions(pair.wait_in_sync(), INDEXES, "new")


run_main(run_scenario)
