# L43: a writer that waited out the import's lease changed the source unnoticed

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** The kernel ends a lease after a writer has waited for 45 s. A longer import then succeeded with a mixture of two versions.

**Cause.** The import skipped its second reading for every file, without asking whether it still held the lease, or had ever got one.

**Fix.** After the copy it asks for the lease's state. Unless the lease is intact, it compares the source with the volume, as it did for an NBD source.
That also covers block devices and other files that allow no lease, which the manual had left to the operator.
That was not enough: see [L92](L92-import-source-changed-elsewhere.md), which replaced this fix and its test.

**Cost.** Those sources are read twice.

**Test.** `TestFileThatChangesAfterItsLeaseEndsLeavesTheImportUnfinished` in `internal/importer` fails without the fix. It ends the lease itself instead of waiting for 45 s. The finder's script, which waits, passes.
