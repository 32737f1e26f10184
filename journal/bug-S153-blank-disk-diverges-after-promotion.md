# A blank disk counted as diverged after its peer's forced promotion

**Found by** the simulator, once the fix of [L210](bug-L210-promotion-after-interrupted-resync.md) had shifted the timing of one seed in 600.

**Symptom.** A sole node's disk was replaced, and its peer was forcibly promoted. The new, empty node refused to resync, and said that each node might hold writes that the other lacks.

**Cause.** It had read the old record from the witness before the promotion arrived there. That record named it as the sole primary, although with another disk. A node that saw the forced record first resynced by itself.

**Fix.** An inconsistent disk does not diverge from a record in which only its predecessor served alone. Both orders now end alike.

**Test.** Seed 5 of `TestUnfinishedFirstCopyStaysReadableIfPeerIsBlank`.
