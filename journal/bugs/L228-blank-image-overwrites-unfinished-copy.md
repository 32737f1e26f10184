# L228: a blank image overwrote the promoted node's unfinished first copy

**Found by** a model that tested the fix of [L226](L226-blank-disk-overwrites-unfinished-copy.md). **State:** fixed, with one history left. It was a regression: 0.3.0 kept the copied blocks, and served zeros for the others.

**How it showed.** A node had copied a part of a volume when its peer lost that volume's image and metadata, but kept its catalog. The node was promoted by force, and the peer rejoined.
Zeros replaced the copied blocks, and were served. A backup from before the writes had the same effect.

**Cause.** `joinPeer` accepted every replica that was both `outdated` and `restored` as the source of all blocks.

**Fix.** Such a replica is no source if its image was missing, truncated or replaced when its metadata was lost, or holds only zeros. Beside a copied part, it is no source either if it was rolled back with its checksums,
or if an operator has let twindisk overwrite its image. The copied blocks then stay, and the others are `no-good-copy`. The refusal is stored, because the resync puts data into the blank image, which a second connection would accept.

**Cost.** The uncopied blocks of a backup, or of an image that returns after such a start, need `repair --accept-loss`. The rejoin reads a blank device in full. The fix caused [L235](L235-unfinished-copy-replaces-current-image.md).

**Rejected,** by reasoning. Accepting the outdated content for the uncopied blocks serves a mixture of two instants, and the zeros of an early backup. Preferring the copied blocks to every outdated replica
brings back [L130](L130-half-copied-volume-returns-as-mixture.md) for a peer that has lost only its metadata.

**What remains.** An image with data but no usable metadata may be the current one, which is newer than the copied blocks, or a backup, which is older. Without its log, nothing orders the two.
It is still taken whole and reported as `accepted-loss`, and the quarantine keeps what fits of the copied blocks.
The expected failure `L228-old-image-overwrites-unfinished-copy.py` shows that on the real programs: the promoted node serves the backup's version. Its control keeps the current image.

**Tests.** `TestOutdatedPeerOverwritesNoUnfinishedFirstCopy`. `TestImageWithoutMetadataCompletesUnfinishedFirstCopy` is the opposite case.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A volume whose first copy is unfinished is offline on a promoted node, and both images are kept. Tests: `TestUnfinishedFirstCopyIsOfflineAndKeepsBothImages`.
