# L116: Equal holes with lost checksums become valid zeros without a report (open)

**Found by** a model that tested the fix of L59.

**Symptom.** One page of all four checksum files is damaged, and 100 flushed blocks of it are holes in both images. The page's other blocks are reported as `unverified`.
The holes are not, and read as zeros. Only a guest's read that precedes the scan reports its block.

**Cause.** `acceptHoles` in package `replication` treats a lost checksum like an unknown one, and bypasses `Decide`.

**What a fix needs.** Holes with lost checksums must be reported too, which would also name the page's true holes. No fix was tried.
