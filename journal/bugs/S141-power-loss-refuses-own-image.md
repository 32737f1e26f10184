# S141: A node refused its own image after a power loss beside a full quarantine

**Found by** a model that tested the fixes of the replay.

**Symptom.** A node with `volumes/` on a disk of its own lost power with 1,024 unflushed blocks, which tore. It did not start, and said that the image had been replaced.

**Cause.** Above 256 blocks that match no checksum, the image's confirmation required the quarantine, even if the log listed an unsynced write for each.

**Fix.** After a reboot that explains the new attachment, the start needs no quarantine if unsynced or interrupted writes cover all but two of those blocks. It still tries to keep them.

**Cost.** A clone that differs only in exactly those blocks is used without a saved copy of them, if the quarantine is full.

**Test.** `TestTornBlocksOfUnsyncedWritesNeedNoQuarantineAtStart`.
