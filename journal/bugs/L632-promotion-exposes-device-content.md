# L632: a promoted node served a device's earlier content

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed for volumes that were created thick.

**How it showed.** A secondary missed the zeroing of a thick volume's growth. After the loss of the primary and `repair --accept-loss`, the added range returned a previous customer's bytes.
That history needed an outdated replica. Another one remained: the node returns, learns the new size, and is promoted before its resync has reached that range.

**Cause.** A growth leaves the added checksums unknown until the zeroing, and any content matches an unknown checksum.

**Fix.** A forced promotion finds the visible blocks of each thick volume that have never had a checksum, and stores `uninitialized_end`. Each job zeroes those of its blocks first, and fails if it cannot. So a read, a repair and a resync all see zeros.
Blocks that a guest may have written on this node become bad instead: those of a rolled-back or replaced replica, and those under a guest's open record.

**Failed.** The first fix zeroed them during the promotion, and made them bad if that failed. A model that wrote none of the code kept the device read-only until after the promotion, as the original script does, and `--accept-loss` exposed the content again (L1051). The port of that script had corrected the device too early.

**Rejected.** Only making them bad, for the same reason. Refusing the promotion, which keeps every volume down for one device. Zeroing at the connection, which is unbounded work under a timeout. Zeroing at an accepted loss wherever zeros are expected, which destroys the later writes under restored metadata.

**Left.** With restored or copied metadata, nothing tells a missed zeroing from a later write. Those reads fail, and `--accept-loss` serves whatever the device holds. The runbook says so.
An adopted volume is not erased, because one from an early release can hold data without checksums. Its growth covers only zeros, unless the operator has run `volume accept-image`.

**Test.** `TestPromotedNodeServesZerosInGrowthThatItHasMissed`, with the fault point `promotion-serves-uninitialized-blocks`, and `TestErasureSparesBlocksThatMayHoldWrites`.

**Cost.** The first read of such a block also writes it. The peer cannot rejoin while that device fails its writes.
