# L421: an outdated primary acknowledged a write whose only record was open

**Found by** a review of its shared flushes. **State:** fixed. No release had it.

**How it showed.** The link ended between the secondary's Done and the flush that closes its record. The flush was repeated on the next link, where that record is one for table B, and succeeded.
After a power loss, damage to the only copy then passed as a torn write, and was served.

**Cause.** Only a guest's flush applied table B to the records of an earlier link. The sharing did not add that bug, and the review found none in it.

**Fix.** The flush of an outdated primary's writes does so too.

**That fix had a deadlock,** which 3% of the seeds found. Each part of an unaligned zeroing had its own flush, under the lock of the whole. Now only the whole has one: `TestUnalignedZeroingOnOutdatedPrimaryOutlastsItsLink`.

**Tests.** `TestSharedFlushClosesRecordOfEarlierLink`, with the fault point `shared-flush-skips-inherited-records`. `TestSharedFlushCoversEachOfItsWrites` and `TestWritesOfOutdatedPrimaryShareFlushes` cover the sharing.
