# O91: a slow read error gets no report if the peer leaves right after it

**Found by** a model that tested the fixes of the replay and the probe. **State:** fixed.

**How it shows.** A sector under a read of 16 blocks fails after 4 s. The peer supplies the data, the guest rewrites the block, and the peer is down for 12 s. No report names the error. No data is lost.

**Cause.** `startBlockwiseRepair` returns at `!hasEnded`, before its coarse report. With two bad sectors, the report of one also suppresses that of the healed one.

**Did a fix cause it?** No: 9bbb4f7 shows it too. It is a case that the fixes of [O58](O58-slow-sector-under-partial-write.md) and [O81](O81-slow-sector-under-larger-read.md) left.

**Fix.** An interrupted repair makes the coarse report too. It is unrepaired until a recheck has compared the range.

**What remains.** If one sector of the read is reported, a second one that a write has healed is not. That history equals the one with a single bad sector, in which a report of the other blocks would be false.

**Test.** `TestSlowBadSectorIsReportedAfterLossOfPeer`.
