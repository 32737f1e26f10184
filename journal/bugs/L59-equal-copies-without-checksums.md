# Equal copies without a checksum were accepted without a report

**Found by** a model that reproduced suspected bugs. With one page of all four checksum files damaged, equal wrong bytes were served, and only the log had a warning.

**Cause.** Equal copies count as good where no checksum is known, and `Decide` gave that case no cause.

**Fix.** If a table has lost the block's checksum, and neither node's table or log knows the content, equal copies still stand, but are reported as `unverified`.
Nothing can tell right from wrong content there. The first version required the loss on both nodes, which missed a peer that has no metadata at all.
The second ignored the checksum of an excluded peer, and so reported intact blocks after a brief read error of the table (`TestUnreadableChecksumsDuringResyncLoseNoBlock`).

**Cost.** The report covers every block of the lost pages, also the intact ones, and is a warning until it is acknowledged.

**Tests.** The histories "Equal copies replace lost checksums, and are reported" and "Without checksums, no node can tell equal damage from a write" in `TestBlockHistories`.
The oracle no longer excuses such damage without a report in a pair that is in sync. It allows `unverified` while no listed node has its checksums.

**What remains.** A sole node loses its checksums, and its image returns to the older content that its excluded peer holds. A degraded write can then be lost without a report.
Seed 7 of `TestExcludedPeerReplacesLostChecksumsOfUnwrittenBlocks` showed that when the excuse was removed altogether, so it stays for a degraded pair.

**Later finds.** A tester of this fix found L114 and L116, which are open.
