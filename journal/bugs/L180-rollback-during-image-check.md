# L180: a rollback during an image check is missed in the part that was read

**Found by** a model that tested the fix of K17.

**How it showed.** An image was rolled back under its daemon while its check ran. The probe saw that in a slice that had yet to be read, so the check went on. `status --check` then passed, and a failover failed the reads of 1,000 flushed blocks.
A restart used to cure that, until K17's fix kept the progress.

**Cause.** A mismatch in an unread slice counted as a change from before the check.

**Fix.** The first mismatch of a round starts a new one, wherever it is. So does a second, if the first was one isolated block.

A round that has had several mismatches goes on at a further one, and another round follows it. So only a round without a new mismatch ends the check. A clean stop before that stores the whole image as unchecked.

**Cost.** The check of a damaged image can start three times, and an image with more damage is read once more after its repair.

**Tests.** `TestMismatchAheadOfImageCheckRestartsIt`, `TestRollbackDuringCheckOfDamagedImageIsRepaired`.
