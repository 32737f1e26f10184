# L622: a resync deferred a block that its target lacked

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed. It is [L424](L424-readmission-without-volatile-block.md), which the simulator found separately.

**How it showed.** A sole node flushed a write. Its image then failed writes and syncs, a further write of those blocks failed, and the peer returned. The pair became in-sync, and reads returned the version from before the flushed one.

**Cause.** Table B postponed a block that might be volatile, and the last attempt deferred it, although only the source had its record.

**Fix.** L424's: beside an unlisted peer, the last attempt decides the block. Its second history needed an outdated replica, which no longer exists.

**Not done.** A second guard in `finishComparison`, to defer only if both nodes are listed. Under an open record, no last attempt beside an unlisted peer postpones any more, so it would be dead code.

**Test.** `TestReadmittedNodeHasBlockUnderUndecidedRecord`. The oracle now also checks the class of this bug in every random run: at each swap that lists a node again, its durable image or log must hold every write that it had missed (`requireReadmittedCopy`). That check skips blocks that may be bad, and so does not catch the fault point `readmit-without-volatile-block`. Only the test's last read does.
