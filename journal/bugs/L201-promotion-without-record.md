# L201: a promotion without a record forked the pair

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A node without a superblock was promoted while its peer was down, and the witness down or empty. The returning peer served old data and the promoted node stopped, or the pair never got a second copy.

**Cause.** The promotion drew a new pair ID. The peer and the witness then counted as foreign, so no rule for two promotions applied.

**Fix.** A node without a record is not promoted, and the code that drew the ID is gone. `status` and the runbook name the sources of a record: the witness, the peer, or, if both have lost theirs, a new pair with an empty peer.

**Cost.** Such a node cannot serve until one of them runs. Neither can the first node of a new pair.

**Tests.** `TestPromotionWithoutRecordWaitsForWitness` and `TestPromotionWithoutRecordWaitsForEmptyPeer`. The finder's script ends at the refusal. A copy that then follows the runbook recovers every block in its three variants, and with an empty witness and an empty peer.

**Wrong guess.** I expected the new pair to serve by itself. A volume's state files name the disk UUID of the lost superblock, so the node with the images still needs the promotion.

**What remains.** In that new pair, the empty node's `status` advises a promotion too, so only the runbook says which node to keep. A pair that an earlier release has forked stays forked.
