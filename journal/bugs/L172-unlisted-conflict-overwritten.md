# L172: `volume complete` overwrote a conflict of an unlisted volume

**Found by** a model that tested the fixes of L53 and L60. The fix of L53 had caused it.

**Symptom.** A sole node's metadata was restored without its catalog. With the witness unreachable, the command wrote an old payload over a later flushed write, and exited with 0.

**Cause.** The replay of an unlisted volume ended the retention of its payloads with a call that also confirmed the log, whatever the evidence said.

**Fix.** It ends only the retention, and does so before the evidence is applied. The command then fails as it does for a listed volume.

**Test.** `TestCommandLeavesConflictOfUnlistedVolumeWithoutWitness`.
