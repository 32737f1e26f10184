# O58: a slow bad sector under a partial write got no report

**Found by** a model that tested the fixes of S75 and L102.

**How it showed.** A partial write reads its block, which fails slowly. The peer supplies the content, the write heals the sector, and no report named it.

**Cause.** The fix of S75 left the report to a background job, which waits for the write's lock and then finds a healthy block.

**Fix.** A failed read of one block is reported before the request goes on. A recheck marks the report as repaired.

**What remains.** A slow read of several blocks does not tell which of them failed. See [O81](O81-slow-sector-under-larger-read.md).

**Test.** `TestSlowBadSectorUnderPartialWriteIsReported`.
