# L217: a copy of an `undecided` range was overwritten

**Found by** a model that checked the remaining promises. **State:** fixed.

**How it showed.** After an upgrade, two copies with one CRC32C were reported as `undecided`. An outage during writes to nearby blocks then gave the stale copy to both nodes, and with a full quarantine the current one was gone.
A guest's write of 512 bytes replaced the peer's whole block, which was not kept.

**Cause.** `reviseForLegacyCollision` took the mark of a region for an interrupted write to the block. A partial write checked only the local checksum. Neither knew of the report.

**Fix.**

- A crash explains a collision only through a recorded write of one of the two contents, a defect of the volume, or a log of an earlier format, which may lack records.
- While a block has an unrepaired `undecided` report, no copy is accepted without a recorded write, and any overwrite waits until the quarantine has the bytes, unless an operator has discarded them.
- A partial write to such a block first compares the copies, and fails if they are still undecided. The report alone cannot refuse it, since it outlasts a write of the whole block until the next scan.

**Cost.** That partial write gets EIO until `repair --source` or a write of the whole block. Every partial write looks up the reports in memory; this was not timed.

**What remains.** In format 5 a sole node refuses the partial write too (`TestPartialWriteOfSoleNodeToUndecidedBlockFails`). A partial write before the first report is not noticed, like any write over unread damage.

**Tests.** The three in `test/upgrade/undecided_test.go` fail without the fix. `TestDecideOnEvidenceOfEarlierFormats` has two new cases.
