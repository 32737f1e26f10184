# O32: an NBD disk that was unplugged after a daemon restart stayed attached

**Found by** a model that tested the clients.

**Symptom.** The volume stayed read-only for all others, and could not be deleted, until the VM exited.

**Cause.** Only `NBD_CMD_DISC` or its exit ends a hypervisor's ownership. QEMU notices a restart at its next request. For an idle disk that is the flush before the close,
and without `reconnect-delay` it then closes the disk without having reconnected.

**Fix.** The store of [S31](S31-vm-loses-disk.md) also keeps a hypervisor's writable NBD connections. A word of shared memory says whether a connection has answered all that it has consumed.
The next daemon serves such a connection, after the checks of a reconnection, and closes any other.

**Failed attempts.** I first kept only the input side open, to see `NBD_CMD_DISC`. QEMU never sent it, because its flush had failed. Then, with no expiry, a QEMU could not exit
while the daemon stayed down, which `TestOwnersAreListedWithoutADaemon` showed.

**Cost.** QEMU learns of a daemon that stays down 10 s later. While a restarted daemon does not serve yet, its requests wait.

**What remains.** A disk without `reconnect-delay` whose connection was closed, because it was busy or expired, must have served a request again before it is unplugged. Otherwise it stays attached until the VM exits.

**Tests.** `TestNBDDiskThatIsClosedAfterRestartIsReleased`, `TestNBDConnectionWithUnansweredRequestIsClosedByRestart`.
