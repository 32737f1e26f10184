# O58: slow sector under partial write

**Found by** a model that tested the fixes of S75 and L102. **State:** open. No fix has been tried.

**How it shows.** A slow bad sector under a partial write is healed by that write, and gets no report.

**Cause,** from reading the code. The fix of S75 caused it: `replication/read.go` leaves the report to a background job, which waits for the write's lock and then finds a healthy block. That fix stays, since its bug failed reads.

**Next step.** Report the read error before the write.

**Test.** The expected failure `O58-slow-sector-under-partial-write-is-not-reported.py` in `test/knownbugs/scripts`.
