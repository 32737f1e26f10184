# A blank disk counted as diverged after its peer's forced promotion

**Found by** the simulator, once the fix of [L210](L210-promotion-after-interrupted-resync.md) had shifted the timing of one seed in 600.

**Symptom.** A sole node's disk was replaced, and its peer was forcibly promoted. The new, empty node refused to resync, and said that each node might hold writes that the other lacks.

**Cause.** It had read the old record from the witness before the promotion arrived there. That record named it as the sole primary, although with another disk. A node that saw the forced record first resynced by itself.

**Failed fix.** An inconsistent disk did not diverge from a record in which only its predecessor had served alone. That also applied to a node that had lost only its metadata, whose images were then overwritten ([L221](L221-lost-superblock-skips-rejoin.md)), so it was undone.

**Still open.** The node waits for `rejoin --discard-local-writes`, and loses nothing. Until it has its peer's catalog, it cannot tell a new disk from a lost data directory whose volumes have named images.

**Test.** `S153-blank-disk-waits-for-rejoin.py`. `TestUnfinishedFirstCopyStaysReadableIfPeerIsBlank` met the bug in one seed, and now starts the blank node once the witness holds the promotion.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A node whose images are blank or equal rejoins by itself. Tests: `TestNodeWithoutDifferingDataRejoinsByItself`.
