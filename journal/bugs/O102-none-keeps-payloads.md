# O102: `none` in `ID.image` never released the payloads

**Found by** a model that tested the fixes of the replay.

**Symptom.** After an operator had written `none`, as the error advised, `volume complete` failed for good with the same advice. The payloads also held a segment of the group log.

**Cause.** Only the adoption knew `none`, and it merely skipped the volume.

**Fix.** `volume complete`, a forced promotion and an adoption durably release the payloads, log a warning, and remove the file.

**Cost.** `none` is final: an image that turns up later lacks those writes.

**Tests.** `TestDiscardOfPayloadsIsDurable` and `TestAdoptionOfCopyWithInterruptedWriteNeedsAssignment`.
