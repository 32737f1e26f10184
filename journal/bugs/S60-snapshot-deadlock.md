# S60: a snapshot deadlocked with a guest that writes on several queues

**Found by** a model that stress-tested the pair. **State:** fixed.

**How it showed.** A guest with 16 busy queues completed no request for the whole `--max-delay`, and the snapshot then failed. With 40 such guests, a volume without a snapshot hung too.

**Cause.** Each queue had a write waiting for a buffer when the snapshot began. Those writes had passed the snapshot's gate. They got their buffers, and then waited
for the reads of the old content, which needed buffers of the same quota and pool.

**Fix.** A snapshot's own requests (its flush, its listings and its reads) take no buffer or quota of the volume, and bring their own memory. So nothing that they need can be held by a change that waits for them.
I rejected taking back the waiting admissions when a snapshot begins: a volume without a snapshot would have to track them, and an admitted NBD write whose payload is still arriving cannot be taken back.

**Cost.** Up to 1 MiB more memory for each snapshot, outside `buffer_pool_size`. The documented bound rises from 9 to 10 MiB.

**Tests.** `TestWritesThatHoldEveryBufferDoNotBlockTheirCopies` in `internal/snapshot`, and `TestSnapshotOfGuestThatWritesOnManyQueues` in `test/backup` with real processes.
Both fail without the fix. Both variants of the finder's script pass.
