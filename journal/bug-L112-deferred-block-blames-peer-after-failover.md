# L112: after a failover, a deferred block is reported as damage of the healthy node

**Found by** a model that tested the fix of L90. **State:** open. No fix was tried, for lack of time.

**How it shows.** The primary cannot read a block that its peer has missed, and dies while the block is deferred. It returns with a readable disk. The only report is a repaired `checksum-mismatch` of the healthy peer. The data is right.

**Cause,** by the finder's reading. Only the unacknowledged version of a postponing rejection explains the peer's copy. The sole node's own verdict on the block removes that version.

**A wrong guess.** After the fixes of L109 and L110 the finder's script passed, and I took the bug for fixed. A test for the simulator in which a guest reads the block from the sole node still failed. The expected failure now has that read.
