# S994: fresh seeds still fail a read, or raise a false report

**Found by** the simulator on 7b7cea8f. **State:** open. None returns wrong data or overwrites a copy.

From seed 991000000, 9,000 seeds of `TestRandomImageFailures` and 3,000 of `TestRandomFaultsBesideFailedImage` were run. One of the former failed for [a mistake in a new check](../design/test-changes-bug-round-proof.md), and two of the latter for rule 2.

| Seed | Block | The trace shows | Inferred cause |
|---|---|---|---|
| 991007511 | vm00:2000 | The primary's image fails its syncs. The witness lists the peer again, but its replies are being lost. The link then fails, and a read of a block under a failed write gets EIO | The primary does not know that its peer is listed. [S993](S993-read-fails-during-readmission.md)'s wait needs the link |
| 991007874 | vm00:3003 | After an outage, read errors make one node count its log as lost, and the other's disk is then restored. After the forced promotion, an intact block fails its reads | Its checksum was only in that log, which is class 2. The oracle does not count a log that was unreadable for a while as lost there |

Four more fresh seeds fail on 764c87c8, none with a loss.

| Test | Seeds | The trace shows | State |
|---|---|---|---|
| `TestRandomFaultsBesideFailedImage` with `-min-storage-faults 3` | 7001556 | A resync's copy fails after it has changed the target's bytes. The source is then unreadable, and the target is reported for `checksum-mismatch` | Open. I tried to omit that report for a dirty block, but `TestDamageBesideMissedWriteAndReadErrorIsReported` requires it for damage, which leaves the same state |
| The same | 7000962 | After such a failed copy, the target is forcibly promoted. The block has the latest write but not its checksum, so its reads fail | Open. It is the kind of [L210](L210-promotion-after-interrupted-resync.md) |
| `TestRandomImageFailures` | 7002480, 7006664 | A failed write reaches the image, and loses its checksum while that is unreadable. The repair from the peer then reports `checksum-mismatch`, although nothing is damaged | Open: `TestExpectedFailureS994`. A bad block does not record why it is bad, and after damage that report is right |

Later changes have given all six seeds other schedules, on which they pass. Only 7002480 and 7006664 have a test of their own.
