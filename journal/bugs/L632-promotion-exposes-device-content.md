# L632: a promoted node served a device's earlier content

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed for volumes that were created thick.

**How it showed.** A secondary missed the zeroing of a thick volume's growth. After the loss of the primary and `repair --accept-loss`, the added range returned a previous customer's bytes.
That history needed an outdated replica. Another one remained: the node returns, learns the new size, and is promoted before its resync has reached that range.

**Cause.** A growth leaves the added checksums unknown until the zeroing, and any content matches an unknown checksum.

**Fix.** A forced promotion first runs `EraseUninitialized` on each thick volume. It zeroes the visible blocks that have never had a checksum, and that no guest can have written on this node. It makes the others bad: those of a rolled-back or replaced replica, those under a guest's open record, and those whose zeroing fails.

**Rejected.** Only making them bad, since the `repair --accept-loss` that follows would serve the same bytes. Zeroing at the connection, since that is unbounded work under a timeout.

**Left.** An adopted volume is not erased, because one from an early release can hold data without checksums. Its growth covers only zeros, unless the operator has run `volume accept-image`. And `--accept-loss` of a bad block serves whatever the device holds.

**Test.** `TestPromotedNodeServesZerosInGrowthThatItHasMissed`, with the fault point `promotion-serves-uninitialized-blocks`, and `TestErasureSparesBlocksThatMayHoldWrites`.

**Cost.** Such a promotion takes as long as the zeroing.
