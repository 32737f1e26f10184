# O50: an NBD disk that is unplugged during a long downtime stays attached (open)

**Found by** a model that tested the fixes of adoption and restarts. A disk that is unplugged while the daemon is down for over 10 s stays attached until its VM exits.

**Cause.** The flush with which QEMU closes the disk is a waiting request, so `fdstore/expiry.go` closes the connection, and `NBD_CMD_DISC` never arrives.

**Two histories,** measured with QEMU 7.2 without `reconnect-delay`. In one, the flush belongs to the unplug. In the other, it is the guest's: it fails, and the guest then idles.
Both leave one `NBD_CMD_FLUSH`, a running process, and no new connection within 20 s of the server's return. The first needs the volume released. The second needs it reserved, or another client could take it and fence a VM that still has it.

An earlier version of the second history, in which the guest sends a further request, was wrong: QEMU then keeps reconnecting in the background, and did reach the server.
By its source, QEMU closes the socket in that history and at an unplug, and only shuts it down if the guest idles. If `fd-store` kept its end, a close and no reconnection for some time would suggest an unplug.
But a stopped QEMU exceeds any such timeout, so that was not built.

**Rejected,** without a trial, since each only moves the fault to a guest's flush. If `fd-store` failed the flush and kept the connection, a guest with `reconnect-delay` would get an error after 10 s.
If a flush never expired, it would wait without a limit, whatever the disk's `reconnect-delay`.

**Test.** The expected failure `O50-nbd-disk-closed-during-long-downtime-stays-attached.py` in `test/knownbugs/scripts`.

**With [tokens](../design/tokens.md).** This is unchanged, since the token too must stay with a process that may reconnect.
