# L116: Equal holes with lost checksums became valid zeros without a report

**Found by** a model that tested the fix of L59.

**Symptom.** One page of all four checksum files is damaged, and 100 flushed blocks of it are holes in both images. The page's other blocks were reported as `unverified`.
The holes were not, and read as zeros.

**Cause.** The data map left out the holes with a lost checksum, so `acceptHoles` gave them that of zeros without `Decide`.

**Fix.** The map lists every block whose checksum is lost, so it is decided like any other. If the peer's table says zeros, nothing is reported.

**Cost.** Scans read those holes once, and the report also names the true holes of the page.

**A bug of the fix.** A table that was only unreadable for a moment made equal holes `unverified` beside a peer without metadata (seed 7101091 of `TestRandomFaultsWithDamagedChecksumFiles`). Such a block now gets no verdict.

**Test.** The history "Nor from a hole on both nodes".

**A surprise.** The history "A sole node gives no verdict without its checksums" had depended on the shortcut: it made a sole node forget the record of a discard, and then fail reads of the block.
That block now reads as zeros, as its record says, and the history has other steps.
