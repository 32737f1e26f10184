# L233: A diverged node with rolled-back metadata reported none of its later writes

**Found by** a model that checked histories against the promises.

**Symptom.** A sole node's metadata was restored, and its peer was promoted. Its `verify report` was empty before the `rejoin`, although only its image held the later flushed writes.

**Cause.** The reports listed the node's dirty blocks if the promoted peer was intact. That set was as old as the backup.

**Fix.** A node with the flag of [L232](L232-divergence-erases-rollback.md) reports its whole volumes, also if it finds the rollback after it has diverged.

**Cost.** The reports include blocks that do not differ.

**Test.** `TestDivergedNodeReportsWritesAfterRollback`.
