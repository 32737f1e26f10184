# L224: a sole node that loses its catalog shrinks a volume that it has grown

**Found by** a model that reran the history checkers and tested the catalog's fixes. It is in 0.3.0 too. **State:** open.

**How it shows.** A sole node grows a volume, flushes writes to the added range, and loses both catalog files. After `promote --force` and the peer's rejoin, the volume has its old size, and nothing reports that. The writes remain in the promoted node's image only.
`volume resize` brings them back on a sparse volume. On a named image it is refused, and the advised `accept-image` erases them.

**Cause.** `reopenVolume` opens the volume with the size of the peer's entry. Only `ForceTrust` calls `recoverGrowth`, for the volumes that its own catalog lists.

**Why it is open.** `reopenVolume` runs after the merge has chosen the entry. A size that it recovers would also need a new generation, and would have to reach the peer before the resync. No fix was tried.

**Test.** The expected failure.
