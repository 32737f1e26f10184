# L90: a node that had only missed a write was reported as damaged

**Found by** two models that tested the scans and the checksums on the real programs.

**Symptom.** The sole node could not read a dirty block for longer than the resync waits. The returning node was then reported as `checksum-mismatch`. Once the block was copied,
that report replaced the `read-error`, so no report named the failing disk.

**Cause.** The last attempt of the resync gives the returning node the missing write's checksum, so that it does not serve its old copy. That erased the evidence that it held its own last version.

**Fix.** If a missed or interrupted write explains the copy at that moment, the rejection has the flag `Postpones`, and leaves an unacknowledged version in the log. That explains the copy, also after a restart.
A copy that fails its own checksum gets a plain rejection, and is reported as before.

**Considered and dropped.** Not reporting any rejected copy would have hidden real damage beside the read error.

**What remains.** If the node serves alone before the block is copied, its check of the block drops the version. It then reports `no-good-copy`, and the later repair names it.

**Tests.** `TestMissedWriteBesideReadErrorIsNoDamage` and `TestDamageBesideMissedWriteAndReadErrorIsReported`.
