# O91: a slow read error gets no report if the peer leaves right after it

**Found by** a model that tested the fixes of the replay and the probe. It is open.

**How it shows.** A sector under a read of 16 blocks fails after 4 s. The peer supplies the data, the guest rewrites the block, and the peer is down for 12 s. No report names the error. No data is lost.

**Cause.** `startBlockwiseRepair` returns at `!hasEnded`, before its coarse report. With two bad sectors, the report of one also suppresses that of the healed one.

**Did a fix cause it?** No: 9bbb4f7 shows it too. It is a case that the fixes of [O58](bug-O58-slow-sector-under-partial-write.md) and [O81](bug-O81-slow-sector-under-larger-read.md) left.

**Attempts.** No fix has been tried.

**Next step.** Make the coarse report also when the blockwise repair is interrupted, and for the part of the range that no other report covers.

**Test.** The expected failure `test/knownbugs/scripts/O91-slow-read-error-and-peer-restart.py`.
