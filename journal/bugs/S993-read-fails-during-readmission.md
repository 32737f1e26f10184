# S993: a read failed just after the peer's readmission

**Found by** seed 176 of `TestRandomFaultsBesideFailedImage`. **State:** fixed.

**How it showed.** The primary's image began to fail its syncs 6 ms after the witness had listed the peer again. A write failed, and so did the read of its block, although the listed peer's copy was intact.

**Cause.** Until it has stored the result of that swap, the primary counts only its own copy in table B, and cannot give up its disk.

**Fix.** Such a read waits once, for up to 10 s, until the readmission is known. The peer then takes over.

**Test.** `TestReadBesideFailedImageWaitsForReadmission`, with the fault point `read-fails-during-readmission`.

**Cost.** If the witness refuses that swap, the read fails 10 s later than before.
