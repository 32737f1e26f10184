# L84: offline marker exposes import

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** If the image of an import's marker could not be opened, clients could use the unfinished import.

**Cause.** The front end looked for the marker's export, and an offline volume has none.

**Fix.** That of [L41](L41-import-marker-tied-to-name.md): there is no marker, and the volume's own export carries the state.

**Test.** `TestUnfinishedImportIsNotExported`.
