# L236: a write that a power loss undid had resolved an `undecided` report

**Found by** a model that tested the fixes of the core. **State:** fixed. The fix of [L222](L222-outdated-undecided-report-postpones-resync.md) had caused it, and it was never released.

**How it showed.** With a full quarantine, a guest overwrote `undecided` blocks without a flush, and both nodes lost power and that write. One undecided copy then replaced the other, which was kept nowhere.

**Cause.** The report's resolution was durable at the acknowledgement, and the write was not.

**Fix.** A write of whole blocks under such a report is executed as if it had FUA. That costs one sync for the first write to each such block.

**Test.** `TestWriteThatResolvesUndecidedReportOutlastsOutage` undoes only what no sync has covered, and failed before the fix with each of its seeds.
The finder's script cannot show the fix, since it puts the earlier bytes back even after a sync.
