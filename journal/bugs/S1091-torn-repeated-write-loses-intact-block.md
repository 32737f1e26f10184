# S1091: a torn, repeated write made a block unreadable beside an intact copy

**Found by** a checker with random faults, whose author is a model that wrote none of the code. **State:** fixed. 0.5.0 has it too.

**How it showed.** A sole node's image failed reads and writes. Two writes to a block failed, and one tore it. The image then worked, and the peer returned with the acknowledged version. The block still failed its reads with `no-good-copy` until it was rewritten.

**Cause.** The second write made the block bad, so its own record ended by row 5 of table B, which expects the record's checksum. The fix of [S1034](S1034-repeated-failed-write-loses-block.md) was a special case in the caller, for row 3 only.

**Fix.** The special case is deleted, and row 5 itself has the invariant: the checksum of an acknowledged write never yields to that of an unacknowledged one.
A restart used to forget which writes had failed. But a node that serves alone closes a record before it acknowledges the write, so each open record of its own series now counts as unacknowledged at a replay.

**What failed.** I first applied that to a readmission beside an unreadable copy too. Six of `TestBlockHistories` then read the acknowledged version, where four expect an error and two the interrupted write. The oracle accepted them, but they state that an excluded copy decides no open record, so they stand, and a readmission needs a known failure.

**Not chosen.** A flag in the log for each failed write would cover a pair too. It changes the format, and misses a write that a crash interrupts. [S1034](S1034-repeated-failed-write-loses-block.md) has what is left.

**Cost.** If the unacknowledged write has reached the image whole while that was unreadable, and no peer has the acknowledged version, the block fails its reads until it is rewritten. No acknowledged data exists there any more. If the peer has it, the repair may be reported as `checksum-mismatch`: see [S994](S994-failing-seeds-beside-failed-image.md).

**Tests.** `TestTornRepeatedWriteIsRepairedFromPeer` and `TestRestartBetweenFailedWritesKeepsChecksumOfAcknowledgedOne` fail without the fix. The new fault point is `restart-forgets-unacknowledged-write`.
