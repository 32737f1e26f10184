# L378: a replaced image hid that its replica was outdated

**Found by** `TestRandomFaults`, seed 931000155 with `-min-storage-faults 3` on 43391a2f. **State:** fixed. No release had it.

**How it showed.** A replica missed writes on a full disk, its image was then truncated, and the peer's disk was emptied. The pair became in sync by itself, and served old data without an error.

**Cause.** A replica has one condition, and `ImageReplaced` took the place of `Outdated`. That condition vouches for the checksum table, which lacked the missed writes.

**Fix.** The two together, in either order, give the condition `OutdatedAndReplaced`, which is never a source.

**First fix.** It used `RolledBack`. That also says that the node may have been restored, so after a restart of the witness the pair needed an operator.
Two of the first 9,000 fresh seeds met that: `TestReplacedImageOfOutdatedReplicaNeedsNoOperator`.
A sole node also needed a promotion, which failed the unanswered writes of its other volumes. Its excluded peer is now the source, as for any outdated replica.

**Model.** The rule is `OutdatedOutlastsReplacement`. Adding replaced images to the model also found [L422](L422-replaced-image-hides-payload.md).

**Test.** `TestOutdatedReplicaWithReplacedImageIsNoSource`, and the fault point `replaced-image-hides-outdated`.
