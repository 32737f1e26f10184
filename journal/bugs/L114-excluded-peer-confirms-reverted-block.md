# L114: An excluded peer's old checksum confirmed a block that had gone back

**Found by** a model that tested the fix of L59.

**Symptom.** A sole node writes and flushes. While it is stopped, some of those blocks return to the version that its peer has, and their page in both of its checksum files is damaged.
After both nodes started, the old version was served. There was no report, or a `no-good-copy` that was marked as repaired.

**Cause.** In `recovery.Decide`, equal copies counted as good although one node had missed a write to the block, and any checksum that the peer knew suppressed the `unverified` report.

**Fix.** If a dirty block has lost its checksum, equality with a copy that is excluded, replaced or rejected proves nothing, so reads fail. Elsewhere only an authority's checksum suppresses the report.

**Cost.** With both checksum files damaged, reads also fail of an intact dirty block whose content equals the peer's, such as one that an interrupted resync has just copied.

**Tests.** The history "A node that has missed a write does not confirm a copy that has lost it", and four cases in `decisions.txt`, one of which had required the wrong answer.
The oracle's rule 9 no longer excuses a degraded pair, and allows `unverified` only for equal copies.
