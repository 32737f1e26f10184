# L378: a replaced image hid that its replica was outdated

**Found by** `TestRandomFaults`, seed 931000155 with `-min-storage-faults 3` on 43391a2f. **State:** fixed. No release had it.

**How it showed.** A replica missed writes on a full disk, its image was then truncated, and the peer's disk was emptied. The pair became in sync by itself, and served old data without an error.

**Cause.** A replica has one condition, and `ImageReplaced` took the place of `Outdated`. That condition vouches for the checksum table, which lacked the missed writes.

**Fix.** The two together, in either order, give `RolledBack`, which is never a source.

**Cost.** The node then counts as possibly restored, so it needs its peer or the witness.

**What remains.** That seed now needs a forced promotion. After it, the read of a block of another volume fails, which had an unanswered write when the peer's disk was emptied. The oracle rejects that failure, and its cause was not examined. The model has no replaced image beside an outdated replica.

**Test.** `TestOutdatedReplicaWithReplacedImageIsNoSource`, and the fault point `replaced-image-hides-outdated`.
