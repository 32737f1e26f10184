# A start allocated each stored segment of a sparse volume again

**Found by** a model that wrote none of the code, in a study of limits. **State:** fixed.

**How it showed.** After 52,000 scattered writes to a sparse volume of 15 TiB with a checksum cache of 1 MiB, a start took 6.4 s, and made 31,537 `fallocate` calls in series.

**Cause.** A copy of the table's files may have holes, so `volumestate.Open` allocated each run of stored segments in both.

**Fix.** It first compares each file's allocated size with that of the stored segments, and allocates only if one is smaller. A copy with holes thus pays once.
Space that the file system or an emptied segment takes can hide a few holes. Those matter only to a write-back on a full disk.

**Test.** `TestOpenAllocatesScatteredSegmentsOnlyInCopyWithHoles`.
