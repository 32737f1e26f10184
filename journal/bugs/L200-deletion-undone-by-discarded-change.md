# L200: a discarded change undid a deletion

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A sole node deleted a volume. Its peer was promoted by mistake, and changed that volume's limits or size. After the first node's promotion and the rejoin, the volume was back with its data.

**Cause.** A tombstone counted only against an entry of a lower generation, and the discarded promotion had the higher term.

**Fix.** If only one node is listed, its deletion of a finished volume wins, as its entries do. The tombstone gets the merge's generation, so a backup with the changed entry cannot undo it later.

**Not covered, on purpose.** The tombstone of an unfinished volume, and one that a merge has made, still yield to a later entry: the other node may have the only copy of content that no operator has deleted.
A tombstone without a name digest, as of format 2, cannot be told from those.

**Tests.** `TestDiscardedChangeDoesNotUndoDeletion` and `TestLaterEntryOutlastsTombstoneThatDeletedNoContent`.
