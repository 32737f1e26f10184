# L244: a damaged image without metadata overwrites an unfinished first copy

**Found by** the simulator (`TestRandomFaults` on 99e86d1: seed 80064913 with `-min-storage-faults 3`). **State:** closed. It is no regression of the latest fixes: its test has the same result on ac8ffa2.

**How it shows.** A node has copied a part of a volume when its peer loses that volume's metadata, in the seed by a restore without a reboot. One of the peer's blocks is then damaged.
The node is promoted by force, and the peer rejoins. The damaged block replaces the intact copy, so both images hold bytes that no guest has sent.
The volume is reported as `accepted-loss`, and the quarantine keeps what fits of the replaced blocks.

**Cause.** It is the rule that [L228](L228-blank-image-overwrites-unfinished-copy.md) has left: an image with data but no usable metadata is taken whole.
Without a checksum or a log on the peer, damage looks like a write that followed the copy.

**Not done.** Keeping both copies of each differing block, as for a peer that is refused as a source, would need a repair for every write that did follow the copy. It was not tried.

**Test.** `TestDamagedImageWithoutMetadataOverwritesUnfinishedFirstCopy` shows the overwrite, the report and the quarantine. The oracle does not excuse it, so random seeds can still fail this way.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A volume whose first copy is unfinished is offline on a promoted node, and both images are kept. Tests: `TestUnfinishedFirstCopyIsOfflineAndKeepsBothImages`, with the damaged image.
