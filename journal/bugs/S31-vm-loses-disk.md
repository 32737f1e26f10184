# S31: a VM that was paused or booting during a daemon restart lost its disk

**Found by** two models, which tested the clients and the hosts' hooks.

**Symptom.** On Debian 12's QEMU 7.2, such a VM never completed a request again, and the pair showed as healthy. A second restart during a reconnection did the same,
and so did a reconnection that the daemon accepted and then refused.

**Cause.** On a close, QEMU removes its socket's handler, and `vhost_user_async_close_bh` restores it only if the device has been started (`vhost->vdev`).
Otherwise the socket reconnects, but the device repeats neither its handshake nor its memory table. QEMU's commit 6eaf0e612b removed that condition, and 7.2.22 still has it.

**Fix.** A hypervisor's connection no longer closes. A helper process (`fdstore`) holds the socket, and the latest message of each kind with its descriptors. The next server replays
those through the ordinary handlers, so the stamp and the owner are checked as on a reconnection. A node that becomes the secondary closes the connections.
A client behind an unfinished handshake now waits for its outcome, and is no longer refused. `status` names a VM that has reconnected without a handshake.

**Rejected.**

- systemd's descriptor store: it needs systemd, and that of Debian 12 is emptied by `systemctl stop`.
- Keeping only the memory descriptors, and serving the reconnected socket: a guest that starts its device while the daemon is down would still fail for good.

**A failed attempt.** At first the daemon consumed and answered each message itself, between a "begin" and a "commit" to the helper, which closed a connection that was left in between.
I took that window for microseconds. With a VM that was paused and resumed in a loop, the fourth SIGKILL hit it. Now the helper consumes and answers, on one packet.
The same load, in three runs, then passed 320 restarts, and 45 more during a save.

**Cost.** One more process while a VM is attached, and about twice the descriptors for each queue. While the volume is not served, QEMU blocks in whatever needs an answer, such as a pause, a reset
or a clean exit. A control message takes one more round trip. Requests are unaffected.

**What remains.** The connection still closes in the upgrade from an earlier release, if daemon and helper die together, and if the helper dies between a message and its acknowledgement.

**Tests.** `TestStoppedDeviceSurvivesDaemonRestarts`, `TestDaemonIsKilledDuringControlMessages`, `TestKeptConnectionIsFencedAfterFailover`, `TestReconnectingVMIsNotRefusedBehindSilentClient`,
`TestStatusNamesVMThatReconnectsWithoutHandshake`, and those of `internal/fdstore`.

**Expected failure.** `S31-paused-vm-loses-disk.py` kills the daemon and its helper beside a paused VM, whose writes then hang. If the helper survives, they complete.
