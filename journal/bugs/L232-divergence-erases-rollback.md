# L232: Divergence erased a known rollback, and the discarded peer then overwrote flushed writes

**Found by** a model that checked histories against the promises.

**Symptom.** A sole node's metadata was restored, and the node found the rollback. Its peer was promoted by mistake, so it diverged, and was then promoted itself.
At the peer's rejoin, the peer's old blocks replaced its flushed writes, and were served. The only report was a repaired `checksum-mismatch`.

**Cause.** `State.Defect` holds one value, and `Diverged` replaced `Outdated`. The promotion therefore trusted the old checksums, which matched the peer's old blocks.

**Fix.** `State.IsRolledBack` stores the rollback apart from the defect, also when it is found after the divergence. It ends when the volumes have recorded it, at a promotion or at the start of an ordinary resync, or else with the end of a rejoin.
The promotion and the replay of logged writes both use it. An `outdated` superblock of an earlier format gets it, unless a rejoin may be the cause.
[L233](L233-rolled-back-metadata-hides-discarded-blocks.md) and [L234](L234-rolled-back-volume-returns-unreported.md) use the same flag.

**Cost.** Reads of the blocks that were written after the backup fail until `repair --accept-loss`, as after the promotion of any node that was rolled back.

**Rejected.** Setting the flag for every `Outdated`. A node is also outdated if one volume has lost its state files. That volume records the loss itself, and the flag would make the other volumes distrust their logged writes.

**What remains.** The rollback must be found. A promotion replaces the witness lease, so if the restored node first starts after it, only its published checkpoint exposes the backup.
That is up to about a second of service behind. The first version of the test served for less than that, and its node found no rollback.

**Tests.** `TestPromotionOfDivergedNodeKeepsWritesAfterRollback` and `TestSuperblockMigrationDerivesRollback`.
