#!/usr/bin/python3
# "Replace a witness member", and then the same `fleet replace-member` once more, which docs/witness.md calls safe to repeat.
# The new member must keep running. With --control, the command is repeated before the member starts.
import glob
import os
import re
import shutil
import subprocess
import tempfile
import time

from pair_harness import TWINDISK, Daemon, cleanup_actions, log_event, poll_until, record_violation, run_main, wait_until


def run_scenario(*flags):
    directory = tempfile.mkdtemp(prefix="fleet-", dir=os.environ.get("TWINDISK_WORK", "/dev/shm"))
    cleanup_actions.append(lambda: shutil.rmtree(directory))
    for arguments in (["up", "--volumes", "0", "--witness-members", "3"], ["down"]):
        subprocess.run([TWINDISK, "cluster", *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)
    members = [Daemon("witness", f"witness{index}", f"{directory}/witness{index}") for index in range(3)]
    for member in members:
        member.start_process()
    time.sleep(8)
    member = members[1]
    address = re.findall(r'peer_address = "(.*?)"', open(member.config_path).read())[1]

    def replace_member():
        result = subprocess.run(
            [TWINDISK, "fleet", "replace-member", address, "--config", f"{directory}/operator/fleet.toml"], capture_output=True, text=True
        )
        log_event(f"replace-member: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
        return result.returncode == 0

    member.kill_process()
    for path in glob.glob(f"{member.directory}/**/member", recursive=True):
        shutil.rmtree(path)
    wait_until(lambda: replace_member() or time.sleep(2), 40, "the replacement")
    if "--control" in flags:
        replace_member()
    ready_count = member.read_log().count("witness is ready")
    member.start_process()
    wait_until(lambda: member.read_log().count("witness is ready") > ready_count, 40, "the new member is ready")
    time.sleep(8)
    if "--control" not in flags:
        replace_member()
    if poll_until(lambda: not member.is_running(), 10):
        member.start_process()
        time.sleep(8)
        record_violation(
            f"the healthy member has exited; after a restart is_running={member.is_running()}: {member.read_log().splitlines()[-1][:300]}"
        )


run_main(run_scenario)
