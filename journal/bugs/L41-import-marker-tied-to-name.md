# L41: import marker tied to name

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** After `rejoin`, the marker of a dead node's import locked a live volume of the same name, which the advised import then erased. `delete` beside `import` left a blank, ready volume.

**Cause.** The marker was a second volume, `NAME.importing`, which the catalog's merge and `volume delete` treated on its own.

**Fix.** The state is a field of the volume's catalog entry. It is set by the change that creates the volume, and cleared by ID. The node itself replaces an unfinished import, and refuses other changes of one.
A marker of an earlier format becomes that field when the catalog is read, and is deleted.

**Not done here,** but in [L207](L207-partial-import-overwrites-finished-one.md). If only the peer of a promoted node has finished an import, the volume stays unfinished after `rejoin`. Taking the peer's copy would overwrite later writes of a node that was promoted with a stale catalog.
If the operator has deleted or repeated that import, the peer's image is kept.

**Tests.** `TestUnfinishedImportOfPeerDoesNotLockFinishedVolume` and the others in its file, `TestImportMarkersBecomeStateOfTheirVolumes`, `TestUnfinishedImportIsNotExported`.
Upgrades from 0.2.1 and 0.3.0 during an unfinished import were run by hand.
