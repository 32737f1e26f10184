# L207: partial import overwrites finished one

**Found by** a model that tested the operator's tools, by reading. **State:** fixed.

**How it showed.** A secondary was excluded during an import, which the primary finished. After the secondary's forced promotion, `rejoin` overwrote the finished volume with the partial one. None of 100 flushed blocks remained in an image or a quarantine.

**Cause.** The merge kept the promoted node's entry, as [L41](L41-import-marker-tied-to-name.md) had decided: a stale catalog may show a finished import as unfinished, and the peer's copy would then overwrite later writes.

**Fix.** The replica's stage of [L206](L206-interrupted-creation-counts-as-copy.md) tells the two apart. A promotion with a stale catalog ends an import that the replica has seen end. Any other unfinished import takes the content of a peer that has finished it.

**Cost.** A node that was excluded during an import compares that whole volume at its return.

**Failed attempt.** The first version changed only the merge, and so had the fault that L41 had foreseen.

**Tests.** `TestImportThatOnlyPeerHasFinishedReturns`, `TestStaleCatalogDoesNotReopenFinishedImport`, `TestImportThatOnlyPeerHasFinishedReturnsToPromotedNode`.

**Imports of 0.3.0.** They have no stage. If the node's catalog was stale at its first start of 0.4.0, and it was then promoted, the peer's copy replaced all 100 blocks that it had flushed alone. The first fix introduced that case.
Both copies of the catalog must be stale. A first version of the script restored only one, and lost nothing.

Without a stage, a finished import under a stale catalog looks like an unfinished one. So `checkSupersededImport` lets the peer's copy replace an import only if its stage is `Unfinished`, or after `volume accept-image`.
Until then the image stays, the volume is `importing`, the peer does not rejoin, and `status` says why. The writes are not served: the operator saves the image, and can adopt that copy.
This costs one command if the import really is unfinished, and was begun by 0.3.0, joined by a resync, or has lost its metadata. `TestImportOfUnknownStageIsReplacedOnlyAfterAcceptance` tests it.
Counting an unknown stage as finished was rejected: a partial import would overwrite the whole one again.
