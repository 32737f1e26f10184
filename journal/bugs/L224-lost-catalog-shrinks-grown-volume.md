# L224: a sole node that loses its catalog shrinks a volume that it has grown

**Found by** a model that reran the history checkers and tested the catalog's fixes. It is in 0.3.0 too. **State:** fixed.

**How it showed.** A sole node grew a volume, flushed writes to the added range, and lost both catalog files. After `promote --force` and the peer's rejoin, the volume had its old size, and nothing reported that. The writes remained in the promoted node's image only.
`volume resize` brought them back on a sparse volume. On a named image it was refused, and the advised `accept-image` erased them.

**Cause.** `reopenVolume` opened the volume with the size of the peer's entry. Only `ForceTrust` called `recoverGrowth`, for the volumes that its own catalog lists.

**Fix.** A sole node with a trusted catalog also calls `recoverGrowth` when it reopens a finished volume from the excluded peer's entry. The condition does not use the promotion's record, since `ForceTrust` may have run for a promotion that was never stored.

**A wrong guess.** The bug was first left open because the recovered size seemed to need a new generation and a message of its own. But `Merge` sends the catalog that the primary has stored, not the result of the merge, and `mergeEntries` compares sizes directly.

**Cost and limits.** As with a stale catalog, a growth that was interrupted or undone can appear, because the node's files have already been extended. If the peer had refused that growth since its image holds data in the added range,
it now refuses the rejoin with the same message, until the operator saves that data and runs `accept-image`. Before the fix that history rejoined with the old size.
A size is not recovered if the peer's entry is an unfinished import or adoption.

**Test.** `TestLostCatalogKeepsGrowthThatPeerMissed`, with a sparse, a named and an adopted volume. It reads them on both nodes.
