# O36: a vhost-user disk that was unplugged during a daemon restart stayed attached

**Found by** a model that tested file systems in guests.

**Symptom.** The volume stayed read-only for all others, and could not be deleted, until the VM exited.

**Cause.** Only a close that a daemon sees ends a hypervisor's ownership. Since the fix of [S31](S31-vm-loses-disk.md), the unplug of a running device waits for the daemon,
and the finder's script, changed to start the daemon meanwhile, passed. The unplug of a stopped device needs no answer, and still showed the bug: the store dropped the closed connection.
It dropped an NBD connection with an unread `NBD_CMD_DISC` in the same way.

**Fix.** The store keeps a closed connection while its client's process runs. The next server ends its session as detached, and starts no queue. An NBD server reads the `NBD_CMD_DISC`.
The daemon now shuts a connection down only after it has sent the removal, so that its successor cannot take that for the client's close.

**Cost.** Without a daemon, the store process stays until such a VM exits.

**What remains.** If the store process dies together with the daemon, a disk that is unplugged before the next start stays attached until its VM exits.

**Test.** `TestDiskThatIsUnpluggedWithoutDaemonIsReleased`.
