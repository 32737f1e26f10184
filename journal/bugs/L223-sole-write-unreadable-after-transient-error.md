# L223: a sole node's acknowledged write stays unreadable beside its intact copy

**Found by** a model that tested the fixes of the recovery. **State:** see the last paragraph. Until 0.5.0: fixed, but for the cases under "What remains". 0.3.0 has it too.

**How it shows.** A sole node acknowledges an unflushed write of 128 KiB, and loses power before its log has the result. One block has a read error during the resync. The node then dies, and its peer takes over.
It returns with the block readable and intact, but reads fail and verify says `no-good-copy`. Nothing is overwritten, and no old data is served.

**Cause.** Only the former sole node's uncertain record had the write's checksum. The peer's rejection did not get it, and an excluded node is no authority.

**Fix.** A node that is readmitted beside such an unreadable copy stores that checksum as its fallback, which any later write ends. While the other node's own log still ends with that write, it counts as an authority for the block, even if it was excluded meanwhile.
The block is then decided as if no failover had happened: the write, the version before it, or a tear that is reported as `unverified`. A sole node gives no verdict on a block with a fallback, since that would erase it.

**Cost.** One more synced record on the readmitted node for each run of such blocks. The survivor's reads still fail until its peer returns.

**Rejected.** Requiring the write's checksum in the peer's table: the image may lack an unacknowledged write, and the version before it would then be refused.

**What remains.** The log does not count if its node has no checksum of the block in its table, or if the write was recorded by 0.3.0. Reads then fail as before.
The expected failure `L223-write-of-0.3.0-stays-unreadable.py` shows the second case. The first is known only by reading.
The simulator's oracle does not excuse the survivor's failed reads and its `no-good-copy` report in these histories, before or after the fix. So the histories do not read there, and those with two missed writes are cases of `Decide` only.

**Tests.** The last five histories of `TestBlockHistories` fail without the fix. `TestDecideOnFallbacks` has seven new cases.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) refuses a crashed directory. In format 5 a sole node closes a record before it acknowledges the write, and a resync's target takes the source's checksum of a block that it cannot get. Tests: the state `degraded-crashed` of `TestArchivesUpgradeWhole` and `TestUnreadableWriteOfFormat1OutlastsFailover` in test/upgrade, and `TestSoleWriteThatResyncCannotReadOutlastsFailover` in test/recovery.
