# S50: snapshot delays guest

**Found by** a model that tested the operator's tools. **State:** fixed for discards, and open for writes.

**How it showed.** A snapshot delayed a write behind queued discards for 5.5 s, with a `--max-delay` of 2 s.

**Cause.** `measureDelay` timed only the requests that the gate had, and the front ends take no further request while one awaits admission.

**Fix.** The waits of zeroings add up for as long as a request awaits admission, and fail the snapshot at `--max-delay`. A first version [declined discards](L150-discard-leaves-old-data.md) and [added up too much](S90-short-zeroings-fail-snapshot.md).
With the finder's script the write took 2.4 s, and 0.8 s with a limit of 0.5 s. That includes the execution of the discards before it.

**Cost.** A guest that keeps eight large zeroings over data in flight for that long fails the snapshot, even if each is short. So the sum applies only to an explicit `--max-delay`, and [the default](../design/snapshots.md#discards) is 20 s for each request that the node has taken.

**Test.** `TestQueuedZeroingsShareOneMaxDelay`.

**Rejected.** Adding up the waits of all requests would fail the snapshot of any guest that writes sequentially for 2 s. So a deep queue of large writes can still exceed the limit on a slow disk.

**Two histories on NBD.** One client queues 128 large writes at once, and most wait in its own memory, since the socket is full. Another issues each write only when the socket has room.
The node receives the same bytes at the same times. The first client's last write waits for the whole queue, so the snapshot must fail. No write of the second waits long, so it must not. On vhost-user the ring shows the queue, and a fix is possible, but was not tried.

**Expected failure.** `S50-queued-writes-wait-for-snapshot.py` queues 128 writes over slow reads. A further write waited for 7 s, and the snapshot stayed ready.
