# L84: offline marker exposes import

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** If the image of an import's marker cannot be opened, clients can use the unfinished import.

**Cause,** from reading the code. `node/frontend.go` looks for the marker's export, and an offline volume has none.

**Next step.** The fix of L41 covers it.

**Test.** The expected failure `L84-offline-marker-exposes-unfinished-import.py` in `test/knownbugs/scripts`.
