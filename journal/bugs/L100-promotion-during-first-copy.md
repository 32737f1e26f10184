# A promotion during the first copy of a volume served zeros

**Found by** a model that tested the fixes of the rejoin.

**How it showed.** A sole node created a volume, and died while its returning peer copied it. The promoted peer served the uncopied blocks as zeros, and the rejoin overwrote the only whole copy with them.

**Cause.** `acceptContent` left an incomplete replica alone only at a repeated promotion. The first one accepted it.

**Fix.** No promotion accepts a replica whose first copy is unfinished. It is treated like a volume that returns after a promotion: it is served only beside the peer, which supplies its content at the rejoin.
If the peer's disk is lost, a blank one ends the wait, and only the uncopied blocks fail.

**Cost.** A node that is promoted during its rebuild serves none of the unfinished volumes until a peer connects. Before, it served them with zeros for the missing blocks.
Serving the copied blocks without a peer was not tried.

**Test.** `TestPromotionDuringFirstCopyAcceptsNoUncopiedBlock` in the simulator. Its rebuild variant also passed 40 seeds with a blank peer, but that took too long to keep.
