# Requires Debian's python3-libnbd. Exit status: 1 = the fault shows, 0 = it does not, 2 = setup error.
import glob
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import nbd

TWINDISK = os.path.abspath(os.path.join(os.environ.get("TWINDISK_BIN", "bin"), "twindisk"))
BLOCK_SIZE, MIB = 4096, 1 << 20
START_TIME = time.monotonic()
violations, cleanup_actions = [], []


def log_event(message):
    print(f"[{time.monotonic() - START_TIME:6.2f}] {message}", flush=True)


def record_violation(message):
    violations.append(message)
    log_event("VIOLATION: " + message)


def poll_until(predicate, timeout):
    """Return the first true result of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.03)
    return None


def wait_until(predicate, timeout, description):
    if not (result := poll_until(predicate, timeout)):
        raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")
    return result


def make_block(version, index):
    return (f"{version}@{index}|".encode() * BLOCK_SIZE)[:BLOCK_SIZE]


class Proxy:
    """A loopback TCP proxy. While is_cut is true, it forwards nothing. It cuts itself once should_cut() is true before a transfer."""

    def __init__(self, target_address):
        host, port = target_address.split(":")
        self.target, self.is_cut, self.generation = (host, int(port)), False, 0
        self.should_cut = lambda: False
        self.listener = socket.create_server((host, 0))
        self.address = f"{host}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_cut(self, is_cut):
        self.generation += self.is_cut and not is_cut
        self.is_cut = is_cut

    def accept_connections(self):
        while True:
            threading.Thread(target=self.forward_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def forward_connection(self, client):
        generation, server = self.generation, socket.socket()
        try:
            while self.is_cut:
                time.sleep(0.02)
            server.connect(self.target)
            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.copy_stream, args=(server, client, generation), daemon=True).start()
            self.copy_stream(client, server, generation)
        except OSError:
            pass
        client.close()
        server.close()

    def copy_stream(self, source, target, generation):
        try:
            while True:
                data = source.recv(1 << 18)
                if self.should_cut():
                    self.set_cut(True)
                while self.is_cut:
                    time.sleep(0.02)
                if not data or generation != self.generation:
                    break
                target.sendall(data)
        except OSError:
            pass
        for endpoint in (source, target):
            try:
                endpoint.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Daemon:
    def __init__(self, kind, name, directory):
        self.kind, self.name, self.directory, self.process, self.command_prefix = kind, name, directory, None, []
        self.config_path, self.data_directory = f"{directory}/{kind}.toml", directory
        cleanup_actions.append(lambda: self.kill_process(is_logged=False))

    def get_setting(self, key):
        return re.search(rf'^{re.escape(key)} = \[?"(.*?)"', open(self.config_path).read(), re.M)[1]

    def set_setting(self, key, value):
        text = re.sub(rf"^{re.escape(key)} = .*\n", "", open(self.config_path).read(), flags=re.M)
        with open(self.config_path, "w") as file:
            file.write(f"{key} = {json.dumps(value)}\n{text}")

    def start_process(self):
        log_event(f"start {self.name}")
        with open(f"{self.directory}/{self.kind}.log", "a") as output:
            self.process = subprocess.Popen(
                self.command_prefix + [TWINDISK, self.kind, "--config", self.config_path], stdout=output, stderr=output
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def kill_process(self, is_logged=True):
        if self.is_running():
            self.process.kill()
            self.process.wait()
            if is_logged:
                log_event(f"SIGKILL {self.name}")

    def stop_process(self):
        if self.is_running():
            self.process.terminate()
            log_event(f"SIGTERM {self.name}: exit status {self.process.wait(30)}")

    def read_log(self):
        return open(f"{self.directory}/{self.kind}.log").read()

    def run_command(self, *arguments, check=True, timeout=60):
        result = subprocess.run(
            [TWINDISK, *map(str, arguments), "--config", self.config_path], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments} on {self.name} exited with {result.returncode}: {result.stderr}")
        return result

    def get_status(self):
        result = self.run_command("status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def wait_serving(self, timeout=25):
        wait_until(lambda: self.get_status().get("serving"), timeout, f"{self.name} serves")
        log_event(f"{self.name} serves, state={self.get_status().get('state')}")

    def wait_degraded(self):
        wait_until(lambda: (s := self.get_status()).get("state") == "degraded" and s["serving"], 25, f"{self.name} is degraded")
        log_event(f"{self.name} serves alone")

    def list_reports(self):
        reports = json.loads(self.run_command("verify", "report", "--json").stdout)["divergences"]
        return [(r["volume"], r["first_block"], r["block_count"], r["cause"], r["damaged_node"], r["repaired"]) for r in reports]

    def get_image_path(self, volume="vm"):
        return f"{self.data_directory}/volumes/{volume}.img"

    def open_export(self, volume="vm", timeout=2):
        deadline = time.monotonic() + timeout
        while True:
            try:
                handle = nbd.NBD()
                handle.set_export_name(volume)
                handle.connect_unix(f"{self.directory}/nbd.sock")
                return handle
            except nbd.Error:
                if time.monotonic() >= deadline:
                    raise
                time.sleep(0.05)

    def write_blocks(self, version, indexes, volume="vm"):
        handle = self.open_export(volume)
        if isinstance(indexes, range) and indexes.step == 1:
            for first in range(indexes.start, indexes.stop, 256):
                handle.pwrite(b"".join(make_block(version, i) for i in range(first, min(first + 256, indexes.stop))), first * BLOCK_SIZE)
        else:
            for index in indexes:
                handle.pwrite(make_block(version, index), index * BLOCK_SIZE)
        handle.flush()
        handle.shutdown()
        log_event(f"{self.name} acknowledged {len(indexes)} blocks of version {version} on {volume}, and a flush")

    def count_differing_blocks(self, version, indexes, volume="vm"):
        """Return the number of indexes whose read fails, or returns another content than that of version."""
        handle, differing_count = self.open_export(volume), 0
        for index in indexes:
            try:
                differing_count += handle.pread(BLOCK_SIZE, index * BLOCK_SIZE) != make_block(version, index)
            except nbd.Error:
                differing_count += 1
        handle.shutdown()
        return differing_count

    def erase_store(self):
        for name in ("metadata", "volumes"):
            shutil.rmtree(f"{self.data_directory}/{name}", ignore_errors=True)


class Pair:
    """A pair and a witness, with default settings apart from the entries of settings."""

    def __init__(self, has_proxies=False, settings=None, pair_count=1, is_started=True, parent_directory="/dev/shm"):
        self.directory = tempfile.mkdtemp(prefix="twindisk-known-bug-", dir=os.environ.get("TWINDISK_WORK", parent_directory))
        cleanup_actions.append(self.remove_directory)
        for arguments in (["up", "--volumes", "0", "--pairs", str(pair_count)], ["down"]):
            subprocess.run([TWINDISK, "cluster", *arguments, "--dir", self.directory], check=True, stdout=subprocess.DEVNULL)
        self.witness = Daemon("witness", "witness", f"{self.directory}/witness")
        self.nodes = self.a, self.b = [Daemon("node", name, f"{self.directory}/pair0/{name}") for name in "ab"]
        for node in self.nodes:
            for key, value in (settings or {}).items():
                node.set_setting(key, value)
            if has_proxies:
                node.peer_proxy, node.witness_proxy = Proxy(node.get_setting("peer_address")), Proxy(node.get_setting("witness.endpoints"))
                node.set_setting("peer_address", node.peer_proxy.address)
                node.set_setting("witness.endpoints", [node.witness_proxy.address])
        if is_started:
            self.witness.start_process()
            self.start_nodes()
            self.wait_in_sync()

    def remove_directory(self):
        if log_directory := os.environ.get("TWINDISK_LOGS"):
            os.makedirs(log_directory, exist_ok=True)
            for path in glob.glob(f"{self.directory}/pair*/*/node.log"):
                shutil.copy(path, f"{log_directory}/{'-'.join(path.split('/')[-3:])}")
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_nodes(self):
        for node in self.nodes:
            node.start_process()

    def find_primary(self):
        return next((node for node in self.nodes if node.is_running() and node.get_status().get("serving")), None)

    def is_in_sync(self):
        return (
            all((s := node.get_status()).get("state") == "in-sync" and s.get("would_take_over", s["can_fail_over"]) for node in self.nodes)
            and self.find_primary()
        )

    def wait_in_sync(self, timeout=40):
        primary = poll_until(self.is_in_sync, timeout)
        if not primary:
            raise TimeoutError(f"not in sync after {timeout} s: {[node.get_status().get('problems') for node in self.nodes]}")
        log_event(f"in-sync with would_take_over=true, primary={primary.name}")
        return primary

    def create_volume(self, size, volume="vm", is_named=False):
        """Create a sparse volume, or a thick one on named files, and return its image paths on a and b."""
        paths, flags = [node.get_image_path(volume) for node in self.nodes], ["--sparse"]
        if is_named:
            paths = [f"{self.directory}/{volume}-{node.name}.raw" for node in self.nodes]
            for path in paths:
                open(path, "w").close()
            flags = ["--path-a", paths[0], "--path-b", paths[1]]
        self.find_primary().run_command("volume", "create", volume, "--size", size, *flags)
        return paths


def run_main(scenario):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_status = 2
    try:
        scenario(*sys.argv[1:])
        exit_status = 0
    except BaseException:
        traceback.print_exc()
    for action in reversed(cleanup_actions):
        try:
            action()
        except Exception:
            traceback.print_exc()
    exit_status = 1 if violations else exit_status
    log_event(f"exit status {exit_status}, violation_count={len(violations)}")
    os._exit(exit_status)
