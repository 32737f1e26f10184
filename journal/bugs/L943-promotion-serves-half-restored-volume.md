# L943: A forced promotion made a half-restored volume ready

**Found by** a model that wrote none of the code. No release had it.

**How it showed.** A `backup restore --in-place` was interrupted, and the secondary was promoted with a catalog that it did not trust. The volume was `ready`, with a mixture of the backup and the later content.

**Cause.** A promotion takes a replica's stage `finished` as proof that a stale catalog has missed the end of an import. A rollback keeps that stage, and the catalog could not tell it from an import.

**Fix.** The catalog's entry has `is_rolling_back`, which only the end of the rollback clears. It replaces every use of the stage for that question, so a node that is rebuilt during a rollback knows of it too.

**Cost.** A catalog that is restored to the time of a rollback keeps the volume `importing`, although the rollback may have finished.

**What remains.** A catalog from before the rollback knows nothing of it.

**Test.** `TestRollbackOutlastsPromotionWithUntrustedCatalog`.
