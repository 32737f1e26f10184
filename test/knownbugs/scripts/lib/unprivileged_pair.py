"""A pair whose nodes run as another user than their clients."""
import shutil

import pair_harness
from pair_harness import Pair
from scenario_helpers import enter_mount_namespace, run_shell

NODE_UID = 65534


def create_unprivileged_pair(hidepid=0):
    """Return a running pair of NODE_UID, in a mount namespace whose /proc has the option hidepid."""
    enter_mount_namespace()
    pair = Pair(is_started=False)
    pair_harness.TWINDISK = shutil.copy(pair_harness.TWINDISK, pair.directory)
    run_shell(f"chown -R {NODE_UID}:{NODE_UID} {pair.directory} && mount -t proc -o hidepid={hidepid} proc /proc")
    for node in pair.nodes:
        node.command_prefix = ["setpriv", f"--reuid={NODE_UID}", f"--regid={NODE_UID}", "--clear-groups"]
    pair.witness.start_process()
    pair.start_nodes()
    pair.wait_in_sync()
    return pair
