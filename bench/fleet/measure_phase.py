#!/usr/bin/env python3
"""Runs a command, and prints what the whole machine did meanwhile as one line of JSON.

See README.md.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DISK_FIELDS = {"disk_writes": 4, "disk_written_sectors": 6, "disk_write_ms": 7, "disk_busy_ms": 9}
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_counters(device: str, interface: str) -> dict[str, float]:
    """Returns the machine's cumulative counters. CPU times are in seconds."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu_{state}": int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    disk_values = Path("/sys/block", device, "stat").read_text().split()
    counters |= {name: int(disk_values[index]) for name, index in DISK_FIELDS.items()}
    counters["sent_bytes"] = int(Path("/sys/class/net", interface, "statistics/tx_bytes").read_text())
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters["retransmitted_segments"] = int(values[names.index("RetransSegs")])
    return counters


def read_program_seconds() -> Counter[str]:
    """Returns the CPU time of the running processes, by program name."""
    seconds: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            prefix, _, suffix = path.read_text().rpartition(") ")
        except (FileNotFoundError, ProcessLookupError):
            continue
        seconds[prefix.partition("(")[2]] += sum(map(int, suffix.split()[11:13])) / TICKS_PER_SECOND
    return seconds


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", required=True, help="the disk's name in /sys/block")
    parser.add_argument("--interface", required=True, help="the network interface that leads to the peer")
    parser.add_argument("--start", type=float, default=0, help="the Unix time at which all machines start")
    parser.add_argument("phase", help="a name for the result")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="its output goes to the standard error")
    arguments = parser.parse_args()

    time.sleep(max(0, arguments.start - time.time()))
    counters, program_seconds = read_counters(arguments.device, arguments.interface), read_program_seconds()
    start = time.time()
    exit_status = subprocess.run(arguments.command, stdout=sys.stderr, check=False).returncode
    result = {"phase": arguments.phase, "exit_status": exit_status, "start": start, "seconds": time.time() - start}
    for name, value in read_counters(arguments.device, arguments.interface).items():
        result[name] = round(value - counters[name], 2)
    busiest = (read_program_seconds() - program_seconds).most_common(3)
    result["program_seconds"] = {name: round(seconds, 2) for name, seconds in busiest}
    print(json.dumps(result))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
