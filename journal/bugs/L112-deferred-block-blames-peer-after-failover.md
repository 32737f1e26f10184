# L112: after a failover, a deferred block was reported as damage of the healthy node

**Found by** a model that tested the fix of L90.

**How it showed.** The primary cannot read a block that its peer has missed, and dies while the block is deferred. It returns with a readable disk. The only report was a repaired `checksum-mismatch` of the healthy peer. The data was right.

**Cause.** Only the unacknowledged version of a postponing rejection explains the peer's copy. The sole node's own verdict on the block removed that version, and named the node as damaged.

**Fix.** A sole node gives no verdict on a block that was rejected for a missed write. Its `no-good-copy` names no node.

**Test.** `TestSurvivorThatMissedDeferredWriteIsNotReportedAsDamaged`.

**A wrong guess.** After the fixes of L109 and L110 the finder's script passed, and the bug was taken for fixed. It needs a guest's read on the sole node.
