# L550: an increment lacked an `undecided` block after a failover

**Found by** reading the design. **State:** fixed, and never released.

**How it showed.** Two copies of a block had one checksum, and verify reported them as `undecided`. A backup read the primary's copy. After a failover guests read the other one, and no later increment had it.

**Cause.** Only records and `repair` marked a bitmap. Each node serves its own copy of such a block, so its content can change without either.

**Fix.** An undecided block is in every bitmap:

- The job that finds it marks it durably on both nodes, before it reports.
- A new bitmap starts with the reported blocks, and with those whose report is on its way.
- A listing adds the reported blocks again, since the peer may send a report that this node has lacked.

**Rejected.** Adding the reports only to the listing is one line, and wrong: a rebuild makes the copies equal, and verify then ends the report, without a write or a repair. A full backup after each such failover would read the volume for one extent.

**Cost.** Each increment holds those extents until a write or `repair --source` decides them. A volume with a bitmap writes a checkpoint for each chunk that verify finds undecided.

**What remains.** Copies that differ under one checksum are unknown until verify compares them, which the guarantees list as an assumption. The first increment after that report has the block. If one copy is lost before, nothing shows the difference.

**Tests.** `TestBitmapHasUndecidedBlock` and `TestBitmapHasBlockOfLateUndecidedReport` fail without the fix. `spec/bitmapmodel` has a counterexample without each of the first two rules.
