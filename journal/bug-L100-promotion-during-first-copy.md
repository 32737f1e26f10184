# L100: A promotion during the first copy of a volume serves zeros (open)

**Found by** a model that tested the fixes of the rejoin.

**Symptom.** A sole node created a volume, and died while its returning peer copied it. The promoted peer served the uncopied blocks as zeros, and the rejoin overwrote the only whole copy with them.

**Cause.** `acceptContent` leaves an incomplete replica alone only at a repeated promotion. The first one accepts it.

**Why it is open.** No fix was tried. `IsIncomplete` also holds for a node whose rebuild is unfinished, so dropping that condition would make a forced promotion serve none of such a node's volumes. A fix needs to fail the reads of the uncopied blocks, and to take those blocks from the peer at the rejoin.
