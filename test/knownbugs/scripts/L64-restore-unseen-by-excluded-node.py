#!/usr/bin/python3
"""The witness is an external etcd, which is backed up just after b has lost its link to it. Node a excludes b and acknowledges writes.
The etcd is restored, and only b reaches it.

Expected (promise 4): b does not take over with old data. --control runs `fleet renew-incarnation`.
"""
import os
import signal
import subprocess

from pair_harness import MIB, TWINDISK, Pair, check_versions, cleanup_actions, poll_until, run_main, wait_until
from scenario_helpers import IS_CONTROL, log_status, run_shell


def start_etcd(pair, data_directory):
    host, port = pair.a.witness_proxy.target
    flags = (
        f"--data-dir={data_directory} --listen-peer-urls=http://{host}:0 --listen-client-urls=https://{host}:{port} "
        f"--advertise-client-urls=https://{host}:{port} --cert-file=witness.crt --key-file=witness.key --trusted-ca-file=ca.crt --client-cert-auth"
    )
    process = subprocess.Popen([f"{pair.directory}/etcd", *flags.split(), "--log-level=error"], cwd=pair.witness.directory)
    cleanup_actions.append(lambda: (process.kill(), process.wait()))
    return process


def run_scenario():
    pair, indexes = Pair(has_proxies=True, is_started=False), range(100)
    command = ["go", "build", "-trimpath", "-o", f"{pair.directory}/etcd", "go.etcd.io/etcd/server/v3"]
    subprocess.run(command, env={**os.environ, "CGO_ENABLED": "0"}, check=True)
    process = start_etcd(pair, "etcd")  # The built-in member's database already has the pair's users and roles.
    pair.start_nodes()
    pair.wait_in_sync()
    pair.create_volume(16 * MIB)
    pair.a.write_blocks("old", indexes)
    pair.wait_in_sync()
    pair.b.witness_proxy.set_cut(True)
    process.send_signal(signal.SIGSTOP)
    run_shell(f"cd {pair.witness.directory} && cp -a etcd backup")
    process.send_signal(signal.SIGCONT)
    pair.cut_link()
    pair.a.wait_degraded()
    pair.a.write_blocks("new", indexes)
    pair.a.witness_proxy.set_cut(True)
    process.kill()
    process.wait()
    start_etcd(pair, "backup")
    if IS_CONTROL:
        command = [TWINDISK, "fleet", "renew-incarnation", "--config", f"{pair.directory}/operator/fleet.toml"]
        wait_until(lambda: subprocess.run(command).returncode == 0, 30, "the incarnation is renewed")
    pair.b.witness_proxy.set_cut(False)
    if poll_until(lambda: pair.b.get_status().get("serving"), 30):
        check_versions(pair.b, indexes, "new")
    log_status(pair.b)


run_main(run_scenario)
