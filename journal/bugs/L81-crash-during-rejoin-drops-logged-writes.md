# L81: A crash during a rejoin dropped logged writes

**Found by** a model that tested the operator's tools.

**Symptom.** A guest wrote to a returning volume, and the promoted node's daemon was killed. Its image lacked the flushed writes, and each was reported as damage.

**Cause.** The replay preferred the image to the payloads for every outdated volume.

**Fix.** It does so only if the metadata was lost or rolled back, and not for a volume that is merely incomplete.

**Test.** `TestCrashAfterPromotionKeepsLoggedWritesOfReturningVolume`.
