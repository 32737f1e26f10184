# L228: a blank image overwrites the promoted node's unfinished first copy

**Found by** a model that tested the fix of [L226](bug-L226-blank-disk-overwrites-unfinished-copy.md). **State:** open. It is a regression: 0.3.0 keeps the copied blocks, and serves zeros for the others.

**How it shows.** A node has copied a part of a volume when its peer loses that volume's image and metadata, but keeps its catalog. The node is promoted by force, and the peer rejoins.
Zeros replace the copied blocks, and are served. The volume is reported as `accepted-loss` and `unverified`, and the quarantine keeps what fits. A backup from before the writes has the same effect.

**Cause,** by reading. The peer's replica is marked as restored before the merge, so it does not count as incomplete. `joinPeer` accepts it as the source of all blocks.

**Attempts.** None.

**Next step.** Accept outdated content only for the blocks that the promoted node lacks, and never from an image that was created because it was missing.

**Test.** The expected failure `L228-blank-image-overwrites-unfinished-copy.py`.
