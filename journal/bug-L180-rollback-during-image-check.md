# L180: a rollback during an image check is missed in the part that was read

**Found by** a model that tested the fix of K17.

**How it showed.** An image was rolled back under its daemon while its check ran. The probe saw that in a slice that had yet to be read, so the check went on. `status --check` then passed, and a failover failed the reads of 1,000 flushed blocks.
A restart used to cure that, until K17's fix kept the progress.

**Cause.** A mismatch in an unread slice counted as a change from before the check.

**Fix.** The first mismatch of a round starts a new one, wherever it is. So does a second, if the first was one isolated block.

**Cost.** The check of a damaged image can start three times.

**Left.** A rollback during a round that has already had several mismatches is still missed in its finished slices, until verify reaches them.

**Test.** `TestMismatchAheadOfImageCheckRestartsIt`.
