# S994: fresh seeds still fail a read, or raise a false report

**Found by** the simulator on 7b7cea8f. **State:** open, without a test of their own. Neither returns wrong data or overwrites a copy.

From seed 991000000, 9,000 seeds of `TestRandomImageFailures` and 3,000 of `TestRandomFaultsBesideFailedImage` were run. One of the former failed for [a mistake in a new check](../design/test-changes-bug-round-proof.md), and two of the latter for rule 2.

| Seed | Block | The trace shows | Inferred cause |
|---|---|---|---|
| 991007511 | vm00:2000 | The primary's image fails its syncs. The witness lists the peer again, but its replies are being lost. The link then fails, and a read of a block under a failed write gets EIO | The primary does not know that its peer is listed. [S993](S993-read-fails-during-readmission.md)'s wait needs the link |
| 991007874 | vm00:3003 | After an outage, read errors make one node count its log as lost, and the other's disk is then restored. After the forced promotion, an intact block fails its reads | Its checksum was only in that log, which is class 2. The oracle does not count a log that was unreadable for a while as lost there |

Four more fresh seeds fail on 764c87c8, none with a loss.

| Test | Seeds | Failure |
|---|---|---|
| `TestRandomImageFailures` | 7002480, 7006664 | A false `checksum-mismatch` under read errors |
| `TestRandomFaultsBesideFailedImage` with `-min-storage-faults 3` | 7001556, 7000962 | A false report, and a failed read after a forced promotion |
