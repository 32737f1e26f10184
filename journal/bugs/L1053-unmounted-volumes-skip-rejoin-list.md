# L1053: A node rejoined by itself while its `volumes/` was not mounted

**Found by** a model that tested the fix of [L681](L681-rejoin-discards-late-image.md).

**How it showed.** After its peer's forced promotion, a node with flushed writes of its own started on an empty mount point, and rejoined without listing them. With the right file system back, the advised `accept-image` overwrote them.

**Cause.** The start creates a blank image for a missing one, before it learns of the promotion, and the comparison skipped that. The fix of L681 had left this case, since the real image is refused later and not overwritten. That ignored the advice of the refusal.

**Fix.** A blank image differs as a whole if its replica is marked as replaced or rolled back.

**Cost.** A diverged node whose images are really lost, but not its metadata, waits for `rejoin --discard-local-writes`.

**Test.** `TestRejoinListsImageThatStartHasReplaced`, with the fault point `rejoin-trusts-replaced-blank-image`.
