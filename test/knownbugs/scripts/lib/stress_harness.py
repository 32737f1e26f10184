"""Helpers for the load scripts. TWINDISK_BIN names the program or its directory; twindisk-guest must be beside it."""
import glob
import json
import os
import random
import re
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time

from pair_harness import BLOCK_SIZE, TWINDISK, Pair, cleanup_actions

if os.path.isfile(os.environ.setdefault("TWINDISK_BIN", "bin/twindisk")):
    os.environ["TWINDISK_BIN"] = os.path.dirname(os.path.abspath(os.environ["TWINDISK_BIN"]))

GUEST, GIB = TWINDISK + "-guest", 1 << 30


def run_shell(command, check=True):
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    if check and result.returncode:
        raise RuntimeError(f"{command}: exit status {result.returncode}: {result.stderr}")
    return (result.stdout + result.stderr).strip()


def start_child(command, **options):
    process = subprocess.Popen(command, **options)
    cleanup_actions.append(lambda: (process.kill(), process.wait()))
    return process


def create_volumes(pair, count, size, flags=("--sparse",)):
    primary = pair.find_primary()
    for index in range(count):
        primary.run_command("volume", "create", f"vm{index:02}", "--size", size, *flags)


class Guests:
    """One twindisk-guest process."""

    def __init__(self, pair, flags, node=None, has_failover=True):
        node = node or pair.find_primary()
        other = pair.b if node is pair.a else pair.a
        self.result_path = tempfile.mktemp(dir=pair.directory)
        command = [
            GUEST,
            "--node-dir",
            node.directory,
            "--wait",
            "sleep",
            "--threads",
            "1",
            "--warmup",
            "0s",
            "--json-file",
            self.result_path,
            *flags.split(),
        ]
        self.process = start_child(
            command + (["--failover-dir", other.directory] if has_failover else []),
            stdout=open(self.result_path + ".txt", "w"),
            stderr=subprocess.STDOUT,
        )

    def wait_result(self, is_stopping=False):
        if is_stopping:
            self.process.send_signal(signal.SIGUSR1)
        self.process.wait()
        if not os.path.exists(self.result_path) or not os.path.getsize(self.result_path):
            raise RuntimeError("twindisk-guest has no result: " + open(self.result_path + ".txt").read()[-600:])
        self.result = result = json.load(open(self.result_path))
        summary = {
            key: round(result[key])
            for key in ("writes_per_second", "longest_stall_ms", "least_guest_writes", "errors", "mismatches", "restarts", "reconnects")
        }
        for kind in ("write", "read", "quiet_write"):
            if (result.get(kind) or {}).get("count"):
                summary[kind + "_ms_p50_p99_max"] = [round(result[kind][key] / 1000, 1) for key in ("p50_us", "p99_us", "max_us")]
        if result.get("problems"):
            summary["problems"] = result["problems"][:2]
        return summary


def get_usage(node):
    pid = node.process.pid
    status = dict(line.split(":", 1) for line in open(f"/proc/{pid}/status"))
    return {
        "anon_mib": int(status["RssAnon"].split()[0]) >> 10,
        "peak_mib": int(status["VmHWM"].split()[0]) >> 10,
        "threads": int(status["Threads"]),
        "fds": len(os.listdir(f"/proc/{pid}/fd")),
        "maps": sum(1 for _ in open(f"/proc/{pid}/maps")),
    }


def get_allocated_mib(pattern):
    total = 0
    for path in glob.glob(pattern):
        try:
            total += os.stat(path).st_blocks
        except FileNotFoundError:
            pass
    return round(total / 2048, 1)


def attach_loop_device(path, size, options=""):
    run_shell(f"truncate -s {size} {path}")
    device = run_shell(f"losetup -f --show {options} {path}")
    cleanup_actions.insert(0, lambda: run_shell(f"losetup -d {device}", False))
    return device


def mount_filesystem(arguments, mount_point):
    os.makedirs(mount_point, exist_ok=True)
    run_shell(f"mount {arguments} {mount_point}")
    cleanup_actions.append(lambda: run_shell(f"umount -l {mount_point}", False))


def create_cgroup(node, device):
    """Make node start in a cgroup v1 blkio group, and return a function that sets one limit of device."""
    cgroup = f"/sys/fs/cgroup/blkio/twindisk-{os.getpid()}-{node.name}"
    os.mkdir(cgroup)
    cleanup_actions.insert(0, lambda: os.rmdir(cgroup))
    node.command_prefix = ["sh", "-c", f'echo $$ >{cgroup}/cgroup.procs; exec "$@"', "sh"]
    number = open(f"/sys/block/{os.path.basename(device)}/dev").read().strip()
    return lambda key, value: run_shell(f"echo {number} {value} >{cgroup}/blkio.throttle.{key}_device")


def create_ext4_pair(size, settings=None, has_proxies=False):
    """Return a started pair whose data directories are on loop devices. Each node gets set_limit(key, value)."""
    pair = Pair(is_started=False, settings=settings, has_proxies=has_proxies)
    for node in pair.nodes:
        node.device = attach_loop_device(f"{pair.directory}/{node.name}.ext4", size)
        run_shell(f"mkfs.ext4 -q -m0 -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 {node.device}")
        node.data_directory = f"{pair.directory}/{node.name}"
        mount_filesystem(node.device, node.data_directory)
        node.set_limit = create_cgroup(node, node.device)
        run_shell(f"mv {node.directory}/metadata {node.data_directory}/")
        node.set_setting("data_directory", node.data_directory)
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    return pair


def describe_status(node):
    status = node.get_status()
    return {
        key: status.get(key)
        for key in ("role", "state", "term", "serving", "can_fail_over", "problems", "warnings")
        if status.get(key) not in ([], None)
    }


def print_log(node, count=12, pattern="level=(WARN|ERROR)"):
    for line in [line for line in node.read_log().splitlines() if re.search(pattern, line)][-count:]:
        print(f"    {node.name}: {line[16:420]}", flush=True)


class RawClient:
    """An NBD connection with simple replies, on which the caller may pipeline requests."""

    def __init__(self, node, volume, timeout=120):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(f"{node.directory}/nbd.sock")
        self.socket.settimeout(timeout)
        self.reader = self.socket.makefile("rb")
        self.reader.read(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(volume)) + volume.encode())
        self.size = struct.unpack(">QH", self.reader.read(10))[0]

    def send_request(self, command, offset=0, length=0, payload=b"", flags=0):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, flags, command, 0, offset, length) + payload)

    def receive_error(self, payload_length=0):
        error = struct.unpack(">IIQ", self.reader.read(16))[1]
        if payload_length and not error:
            self.reader.read(payload_length)
        return error

    def close(self):
        self.reader.close()
        self.socket.close()


class Probe(threading.Thread):
    """Writes 4 KiB to volume once per interval, on whichever node serves, and records the latencies."""

    def __init__(self, pair, volume, interval=0.02, has_flush=False, block_count=256):
        super().__init__(daemon=True)
        self.pair, self.volume, self.interval, self.has_flush, self.block_count = pair, volume, interval, has_flush, block_count
        self.latencies, self.error_count, self.started_at, self.is_running = [], 0, time.monotonic(), True
        self.start()

    def run(self):
        client = None
        while self.is_running:
            try:
                client = client or RawClient(random.choice(self.pair.nodes), self.volume)
                client.send_request(1, random.randrange(self.block_count) * BLOCK_SIZE, BLOCK_SIZE, os.urandom(BLOCK_SIZE))
                error = client.receive_error()
                if self.has_flush and not error:
                    client.send_request(3)
                    error = client.receive_error()
                if error:
                    raise OSError(error)
                self.latencies.append(time.monotonic() - self.started_at)
                self.started_at = time.monotonic() + self.interval
                time.sleep(self.interval)
            except (OSError, struct.error):
                self.error_count += client is not None
                client = None
                time.sleep(0.01)
        if client:
            client.close()

    def collect_statistics(self):
        latencies, error_count, self.latencies, self.error_count = sorted(self.latencies), self.error_count, [], 0
        pending = time.monotonic() - self.started_at
        return {
            "writes": len(latencies),
            "p50_ms": round((latencies or [pending])[len(latencies) // 2] * 1000, 1),
            "max_ms": round(max(latencies + [pending]) * 1000),
            "errors": error_count,
        }
