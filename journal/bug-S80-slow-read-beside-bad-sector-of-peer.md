# S80: slow read beside bad sector of peer

**Found by** a model that tested the fixes of S75 and L102. **State:** open. No fix has been tried.

**How it shows.** A read of slow bad sectors takes minutes, and excludes the peer again and again, if the peer cannot read another block of that request.

**Cause,** from reading the code. `replication/slow_read.go` fetches the range as a whole, so one error falls back to the comparison of the whole request.

**Next step.** Fetch block by block after an error.

**Test.** The expected failure `S80-slow-read-fails-beside-bad-sector-of-peer.py` in `test/knownbugs/scripts`.
