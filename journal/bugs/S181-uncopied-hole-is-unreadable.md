# S181: a never written block is unreadable after a backup rejoins an unfinished copy

**Found by** the simulator (`TestRandomFaults` on 84e35b8: seed 72014662, without further flags; on 99e86d1: seed 80045998 with `-min-storage-faults 3`, in which only the peer's metadata is restored, and seeds 80081851, 80089767, 80128909 and 80186488 with the same flag). **State:** closed. No data is lost. It came with ce68806, the fix of [L228](L228-blank-image-overwrites-unfinished-copy.md), and is a part of that fix's cost.

**How it shows.** A node with a new disk has copied a part of a volume when its peer is restored from a backup. It is promoted by force, and the peer rejoins.
Each block that it has not copied is reported as `no-good-copy`, and its reads fail until `repair --accept-loss`. That includes blocks that no guest has written, and that are zero on both nodes.
The oracle counts those zeros as an intact copy, so its rule 3 fails the seed.

**Cause.** `QualifyAsSource` refuses the restored peer for the whole volume. Two histories leave the same evidence on both nodes: in one the block was never written,
and in the other it was written after the backup, and the copy had not reached it. Zeros are right only in the first.

**Tried.** Accepting a backup as the source lets the read succeed, but the backup then replaces the newer copied blocks, and `TestOutdatedPeerOverwritesNoUnfinishedFirstCopy` fails.
Serving only the blocks that are zero on both nodes was not tried. L228 rejects it, since it serves the zeros of an early backup.

**Test.** `TestReadOfUncopiedHoleFailsAfterRejoinOfBackup` shows the failed read, and that the repair ends it and keeps the copied blocks. Its read succeeds on the parent of ce68806.
The oracle does not excuse the failure, so random seeds can still fail this way.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A volume whose first copy is unfinished is offline on a promoted node, and both images are kept. So no read of it fails block by block. Tests: `TestUnfinishedFirstCopyIsOfflineAndKeepsBothImages`, with the backup.
