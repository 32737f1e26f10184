# L47: a damaged copy was not reported while the other was unreadable

**Found by** a model that tested suspected faults.

**How it showed.** Node a's copy was damaged, and b's intact one unreadable for a while. The only report named b, and replacing that disk removed the last good copy.

**Cause.** A decision had one cause, and the read error took precedence.

**Fix.** Such a decision also reports `checksum-mismatch` for a readable copy that fails its node's checksum, unless an unfinished or unlisted write may explain that. It costs nothing.

**Tests.** `TestDamageBesideUnreadableCopyIsReported` in `test/simulation`, and two cases in `recovery/testdata/decisions.txt`.
The block history "A repair from an unreadable source keeps nothing" had expected the incomplete reports.

**Rejected.** Marking both sides in the one report, which then names no node.
