# L222: an outdated `undecided` report kept a resync from copying whole-block writes

**Found by** a model that tested the fixes of undecided ranges and hooks. **State:** fixed. The fix of [L217](L217-undecided-copy-overwritten.md) had caused it.

**How it showed.** With a full quarantine, a sole node rewrote blocks that had an `undecided` report. The resync left the peer's copies, the pair was `in-sync`, and after a failover the blocks read as EIO.

**Cause.** Every overwrite under such a report waited for the quarantine, although a write of the whole block makes both reported copies obsolete. The report lasts until the next scan.

**Fix.** A guest's write of a whole block marks its `undecided` report as repaired, alone or mirrored. The write is acknowledged once the node has stored that, and the peer gets it like any other resolution.

**Cost.** The first whole write to such a block waits for a write of the reports. Every write of whole blocks looks up the reports in memory. Neither was timed.

**In format 5,** a sole node refuses a partial write to a block that is still undecided, so no resync waits for the quarantine.

**Earlier attempts.** The first fix kept the rewritten blocks in the primary's memory, and a later tester showed that a restart or a failover forgot them.
A recheck after the write would not help a sole node, which cannot compare. Exempting a target whose checksum has the current format is wrong: two copies that each match such a checksum can be undecided too.

**Tests.** `TestWholeWriteResolvesUndecidedReportDurably` and `TestFullQuarantinePostponesResyncOfUndecidedBlockUntilWholeWrite`.
