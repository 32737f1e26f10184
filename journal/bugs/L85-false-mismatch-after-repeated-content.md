# L85: a healthy node was reported as damaged after a block returned to an earlier content

**Found by** a model that tested file systems on the real programs.

**Symptom.** A node lost power with Y in its image and X in its table. The survivor got X again. The resync reported `checksum-mismatch` of the returning node.

**Cause.** `hasLastWrite` took equal checksums as proof that the node had had the survivor's last write. A sole node kept no version of a dirty block, whether it had
written the block alone, or both nodes had written it just before the exclusion.

**Fix.** Before its first unmirrored write, a node keeps the records that no checkpoint has covered as versions, as it does at a new connection. Their positions show whether the
peer had them. A dirty block without a version was written alone, which explains any content on a peer that has lost records. The bytes are still saved.

**Considered and dropped.** Only ignoring the table would have ended the report of real damage to a block that both nodes synced just before the exclusion.

**Cost.** One version for each record since the last checkpoint, once per exclusion.

**What remains.** By reading, `isCompared` can still give this false report if the node was never excluded and a first resync ended after a checkpoint but before the block.
Without that rule, real damage to a compared block would go unreported.

**Tests.** `TestDecide` ("A missed write may have restored the content that the table describes") and `TestOnlyBlocksWrittenAloneLackVersion`.

**Closed in 0.5.0.** A difference is reported only in a block that is neither dirty nor under an open record, and no version is compared. `volume complete` and the replay, which [L102](L102-torn-write-back-at-rejoin.md) needed, are gone. Tests: `TestRandomRepeatedContentBeforePowerLoss` and `TestForcedPromotionKeepsOtherSidesWrites`.
