# L234: A volume returned from a rolled-back node without a report

**Found by** a model that checked histories against the promises.

**Symptom.** A sole node created a volume, and was restored from a backup. After its peer's promotion and its rejoin, the volume was served with its old content, and no `accepted-loss` report said so.

**Cause.** `rejoin` makes every diverged node `Outdated`, so the merge could not tell a rollback from an ordinary rejoin.

**Fix.** A rejoining node with the flag of [L232](L232-divergence-erases-rollback.md) records the rollback in each returning volume as a promotion does, and reports it as `accepted-loss`.
Both are stored before the resync starts. Its old checksums then no longer prove the promoted node's zeros, and its old logged writes are not confirmed.

**Cost.** If only the metadata was restored, a returning volume is reported although its image is current.

**An attempt.** Recording the rollback in every volume of the rejoining node. One of 3,000 random histories then had a needless `unverified` report for a block that this node supplied to its peer.

**Rejected, by reading.** Only marking the volumes as outdated. An outdated replica with checksums is no source beside an unfinished copy ([L228](L228-blank-image-overwrites-unfinished-copy.md)),
so a backup from after the start of that copy would have lost the remaining blocks.

**Tests.** `TestVolumeThatReturnsAfterRollbackIsReported` and `TestInterruptedRejoinKeepsWritesAfterRollback`.
