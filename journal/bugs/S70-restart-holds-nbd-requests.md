# S70: after a restart that could not serve, a VM's NBD requests hung without limit

**Found by** a model that tested the clients after the fix of [O32](O32-unplugged-nbd-disk.md), which caused it.

**Symptom.** The new daemon had no quorum, or the volume was offline. The guest's read never ended, and SIGTERM did not end QEMU.

**Cause.** A stored NBD connection expired only while no daemon was connected to the store, and each daemon that ended renewed the timeout.

**Fix.** Each connection has an expiry time, which the end of its server's daemon sets, and only the next server clears. The store process and the daemon both enforce it.
It applies only while the client waits for a reply, so an idle disk now stays connected through an outage of any length. That also removes the expired case from what remained of O32.

**Cost.** If a volume is not served for 10 s, a waiting request without `reconnect-delay` fails, even if the new daemon is about to serve.

**Tests.** `TestNBDRequestFailsIfRestartedDaemonCannotServe`, and `TestOnlyUnservedConnectionWithWaitingClientExpires`, which also restarts the daemon in a loop.
