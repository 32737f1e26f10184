# Equal copies without a checksum were accepted without a report

**Found by** a model that reproduced suspected bugs. With one page of all four checksum files damaged, equal wrong bytes were served, and only the log had a warning.

**Cause.** Equal copies count as good where no checksum is known, and `Decide` gave that case no cause.

**Fix.** If a table has lost the block's checksum, and no authority's table or log knows the content, equal copies still stand, but are reported as `unverified`.
Nothing can tell right from wrong content there. The first version required the loss on both nodes, which missed a peer that has no metadata at all.

**Cost.** The report covers every block of the lost pages, also the intact ones, and is a warning until it is acknowledged.

**Tests.** The histories "Equal copies replace lost checksums, and are reported" and "Without checksums, no node can tell equal damage from a write" in `TestBlockHistories`.
The oracle no longer excuses such damage without a report. It allows `unverified` while no listed node has its checksums.
