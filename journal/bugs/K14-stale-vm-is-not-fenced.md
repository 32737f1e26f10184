# K14: a stale VM behind a proxy, or another vhost-user client, writes again

**Suspected by** the model that designed [attachments](../design/attachments.md). **State:** fixed in 0.5.0.

**How it showed.** A VM lost its volume in a switchover, and another client wrote to it. After a second switchover the stale VM reconnected, and overwrote that write.

**Cause.** On NBD the node recognized a VM by the connecting process, which was the proxy. On vhost-user, a client that read the configuration and brought no in-flight region counted as a new VM.

**Fix.** On vhost-user, an owner that has started its disk and has not closed it when its generation ends is fenced by its process. That applies to a hypervisor, and to any client without an in-flight region.
On NBD, a client that selects `base:allocation`, as QEMU always does, from a process that is not QEMU counts as forwarded. Once a generation has ended with such a connection that sent no `NBD_CMD_DISC`,
the writes of all forwarded clients fail, unless the export name has the token that the log gives.

**Cost.** A libnbd program that selects `base:allocation` negotiates exactly as QEMU does, so it needs the token too. A vhost-user client without an in-flight region needs a new process after a failover.

**Tests.** `TestQEMUBehindAProxyIsFencedByAFailover`, `TestForwardedClientIsFencedWhateverItsProcess`, `TestVhostClientThatHasLostItsVolumeIsNoNewVM`.

**Wrong guesses.** Fencing the proxy's process would miss a proxy that forks for each connection. The first version set the read-only flag, and the reconnecting QEMU 7.2 aborted on an assertion.

**Reboots.** The record is in the run directory, so a VM on another host that outlived the node's reboot was not fenced. Now the empty file `forwarded/NAME` in the data directory exists while a forwarded connection
may be open or a token is in force. If a reboot leaves it, the node draws a new token. `TestForwardedClientIsFencedAfterAReboot` shows that.
It costs three syncs at a volume's first forwarded connection, and one after its last. A reboot no longer ends the need for a token, and changes the token. If the file cannot be created, forwarded clients only read.

**Replaced or restored disks.** That file was lost with the disk. Now both nodes also store, for each node, a count that is odd while the file must exist. The larger count wins when they connect, which precedes any resync.
A writable forwarded connection waits up to 1 s for the peer and one more file. `TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk` shows it, and that a client which has exited leaves no token.

**Left.** A restore of both nodes, or a forced promotion of the restored one, loses the count. The expected failure `K14-stale-vm-outlives-restore.py` shows both: the stale VM overwrites a later client's flushed block.
Each node fences only its own clients, so a proxy that leads to the other node is not covered:
a token there would fail the writes of each VM that a failover starts behind a proxy, which sends the same messages as the stale one.
The marker's I/O first [blocked the node on a hung disk](S132-marker-file-blocks-node.md). That is fixed. [A hidden proxy](L153-hidden-proxy-is-not-fenced.md) is not covered either.
A program other than a hypervisor that takes an in-flight region and discards it sends the same messages as `twindisk-guest` does for a new VM in the same process.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). A client behind a proxy writes only with a token from `volume attach`, which the node keeps in its run directory, and which a forced promotion clears. Tests: `TestVMBehindAProxyIsFencedOnARestoredAndPromotedNode` in `test/simulation/attachments`, and `TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk` in `test/attach`.
