# L76: a listed node that had lost a write served the old block

**Found by** a model that checked histories of the real programs.

**Symptom.** Without the witness, one node lost an acknowledged write, and its peer could not read that block during the resync. The pair became in sync, a flush succeeded,
and after a failover the read returned the previous content.

**Cause.** The last attempt of a resync stored a rejection only on a node that was no authority. The flush waited only for `unsynced`, and not for `deferred`.

**Fix.** `Decide` names each authority whose own checksums might pass an old copy (`MayLackWrite`), and the last attempt stores the rejection there too, with the checksum of the missing write.
A flush compares the deferred blocks of lost writes again, and fails while one has no verdict and one node has kept its writes.

**Wrong guesses.** Rejecting every copy that is not good would refute torn and unlisted writes that must stand once the other copy is readable. An unknown checksum in the rejection
left the block unreadable when the holder returned after a failover. The write's checksum then conflicted with the holder's table, until the holder's record was used to date it.

**Cost.** The volume's flushes fail until the block is readable, written again, or released by `repair --accept-loss`. The finder's script expects its flush to succeed, so it now stops there.
A copy that requires the failure passes.

**What remains.** A flush succeeds without the block if both nodes have lost power, since a bad sector after an outage must not stop a whole volume. It also does after a restart of the
primary or a switchover, because only its memory tells this state from that of a readmitted node. Reads of the block fail on both nodes in each case.

**Tests.** `TestSurvivorDoesNotServeBlockWhoseWriteItLost` and `TestFlushFailsWhileOnlyCopyOfWriteIsUnreadable`.

**Later finds.** Testers of this fix found L108, which is fixed, and L111. [L208](L208-torn-survivor-beside-unreadable-copy.md) is a further case.

**Closed in 0.5.0.** An acknowledged write is durable on both listed nodes, so a flush never depends on one unreadable copy. If the other copy is damaged, both nodes have a storage fault, and reads fail. Tests: `TestSurvivorDoesNotServeBlockWhoseWriteItLost` and `TestBlockWhoseOnlyCopyIsUnreadableIsResolved`.
