# L99: The peer's older copy replaced a promoted node's writes

**Found by** a model that tested the fix of L78, whose journal had named the risk.

**Symptom.** A node's catalog was restored from the time of its peer's `volume adopt`. After its forced promotion, the rejoin took the peer's older copy.

**Cause.** `recoverGrowth` skipped every unfinished adoption, also on the node that is not the origin. So the merge marked a current replica as incomplete.

**Fix.** On that node the adoption counts as finished if every block has a checksum, or if a guest has written without the peer. `GetInitializedSize` was not reused, because it trusts the last block, and an adoption skips blocks that fail.

**Test.** `TestStaleCatalogOfAdoptionKeepsPromotedWrites` and `TestStaleCatalogFinishesNoPartialAdoption`.

**What remains.** By reading, a replica that lacks a checksum and has not served alone, or has lost the volume's metadata too, still takes the peer's copy.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A promoted node takes no volume from its peer. One that it has not finished keeps both images. Tests: `TestRejoinKeepsVolumeThatOnlyPeerFinished` and `TestUnfinishedVolumeIsNoCopyAfterLossOfCatalog`.
