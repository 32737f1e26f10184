# O81: A slow bad sector under a read of several blocks got no report

**Found by** a model that tested the fix of [O58](O58-slow-sector-under-partial-write.md).

**Symptom.** A guest read 8 KiB over a sector that failed slowly, and wrote it back. No report named the sector.

**Cause.** The report was left to the repair, which reads one block at a time. The write had healed the sector by then.

**Fix.** If that repair finds no bad block, it reports the whole read as a coarse, repaired `read-error`.

**What remains.** There is no report if the peer leaves before the repair ends, and a write heals the sector meanwhile.

**Test.** `TestSlowBadSectorUnderReadOfTwoBlocksIsReported`.
