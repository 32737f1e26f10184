# L222: an outdated `undecided` report kept a resync from copying whole-block writes

**Found by** a model that tested the fixes of undecided ranges and hooks. **State:** fixed. The fix of [L217](bug-L217-undecided-copy-overwritten.md) had caused it.

**How it showed.** With a full quarantine, a sole node rewrote blocks that had an `undecided` report. The resync left the peer's copies, the pair was `in-sync`, and after a failover the blocks read as EIO.

**Cause.** Every overwrite under such a report waited for the quarantine, although a write of the whole block makes both reported copies obsolete. The report lasts until the next scan.

**Fix.** The primary remembers the reported blocks that a guest has written whole, alone or mirrored, and their overwrite does not wait. It forgets a block that a comparison finds undecided again, and all when it becomes the secondary.

**Cost.** Every write of whole blocks looks up the reports in memory; this was not timed.

**What remains.** The set is not stored, and the log does not tell a partial write from a whole one. So the repair still waits for a full quarantine if the sole node's daemon restarts between its last whole write and the resync,
as it does after a partial write to a block that is still undecided. `status` then shows the quarantine's warning and `can_fail_over: false`.

**Rejected.** Exempting a target whose checksum has the current format: two copies that each match such a checksum can be undecided too.

**Test.** `TestFullQuarantinePostponesResyncOfUndecidedBlockUntilWholeWrite`.

A later tester showed the remainder after a failover too. The expected failure is `L222-rewritten-undecided-block-is-forgotten.py`. Checking an `undecided` range again after a whole write was not tried.
