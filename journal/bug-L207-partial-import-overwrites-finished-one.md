# L207: partial import overwrites finished one

**Found by** a model that tested the operator's tools, by reading. **State:** fixed, but for imports of 0.3.0.

**How it showed.** A secondary was excluded during an import, which the primary finished. After the secondary's forced promotion, `rejoin` overwrote the finished volume with the partial one. None of 100 flushed blocks remained in an image or a quarantine.

**Cause.** The merge kept the promoted node's entry, as [L41](bug-L41-import-marker-tied-to-name.md) had decided: a stale catalog may show a finished import as unfinished, and the peer's copy would then overwrite later writes.

**Fix.** The replica's stage of [L206](bug-L206-interrupted-creation-counts-as-copy.md) tells the two apart. A promotion with a stale catalog ends an import that the replica has seen end. Any other unfinished import takes the content of a peer that has finished it.

**Cost.** A node that was excluded during an import compares that whole volume at its return.

**Failed attempt.** The first version changed only the merge, and so had the fault that L41 had foreseen.

**Tests.** `TestImportThatOnlyPeerHasFinishedReturns`, `TestStaleCatalogDoesNotReopenFinishedImport`, `TestImportThatOnlyPeerHasFinishedReturnsToPromotedNode`.

**What remains.** An import that 0.3.0 has finished has no stage. If the node's catalog is stale at its first start of 0.4.0, and it is then promoted, the peer's copy replaces it. The fix introduced that case.
The expected failure `L207-stale-catalog-reopens-import-of-0.3.0.py` shows it: all 100 blocks that the node had flushed alone return to the imported content. The only report is the `forced-promotion` of the whole volume.
Both copies of the catalog must be stale. A first version of the script restored only one, and lost nothing.
