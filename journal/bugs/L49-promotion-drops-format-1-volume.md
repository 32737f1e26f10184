# L49: A forced promotion dropped a volume of format 1

**Found by** a model that tested the operator's tools.

**Symptom.** A volume that 0.2.1 had created while degraded became a `.kept` file after the upgrade, a forced promotion and the rejoin. The runbook said to remove that file.

**Cause.** The merge took a format 1 entry that the listed node lacks for a deletion, also when only a forced promotion had listed that node.

**Fix.** After a forced promotion the volume returns. Cost: so does one that 0.2.1 had deleted, which must be deleted again.

**Test.** `TestVolumeOfFormat1ReturnsAfterForcedPromotion`.
