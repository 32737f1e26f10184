# L240: a read error lets an unfinished copy overwrite the peer's newer blocks

**Found by** a model that tested the fixes of the resync. **State:** fixed for an error of a few seconds, and otherwise open. It is a gap in the fix of [L235](L235-unfinished-copy-replaces-current-image.md), and so came with the fix of [L228](L228-blank-image-overwrites-unfinished-copy.md).

**How it showed.** A node was promoted by force during its first copy. Its peer had lost the volume's metadata and the last block of its image, and could not read 1 MiB for 2 s in the rejoin.
The older copy overwrote those 256 flushed blocks, which were kept nowhere. The volume was reported as `accepted-loss`.

**Cause.** L235's rule let the unfinished copy overwrite an unreadable block.

**Fix.** Such a block is read again, like any other without a verdict.

**What remains.** The rule holds only until the resync ends, which gives up on a read error after about 10 s. The block is then repaired like any bad sector. A fix needs a stored mark on those blocks, which was not tried.
L228's fix is kept, since without it a blank image replaced the only copy after fewer faults.

**Tests.** `TestUnfinishedFirstCopyOverwritesNoBrieflyUnreadableData` fails without the fix, and the finder's script exits with 0. Its first form, with a lasting error, failed after the fix too, which showed the remainder.
`L240-read-error-outlasts-rejoin.py` is the expected failure, with an error of 30 s.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A volume whose first copy is unfinished is offline on a promoted node, and both images are kept. Tests: `TestUnfinishedFirstCopyIsOfflineAndKeepsBothImages`, with the unreadable image.
