# L227: four fresh seeds of the simulator fail

**Found by** the simulator, in 50,000 seeds of `TestRandomFaults` on commit b3625e5. **State:** open. Only their traces were read, so each may also be an error of the oracle. They may have four causes.

| Seed | `-min-storage-faults` | Failure | History |
|---|---|---|---|
| 60019366 | 3 | A flush succeeds while the primary's image lacks an earlier write, which the peer holds | A sole node loses power with a torn write-back, its image is truncated elsewhere, and the flush comes during the resync |
| 60006351 | 3 | A report of `unverified` for a block that is damaged on only one node | A full disk, a power loss and damage on one node, and read errors on the other |
| 60030244 | 0 | A read fails although an intact copy is available | The serving node's log commits fail. It may be [S154](bug-S154-read-fails-after-failed-write-during-resync.md) |
| 60031965 | 3 | A `verify run` is refused, because the pair is not in sync | A power loss, a damaged state file and reset connections |

**Attempts.** None.
