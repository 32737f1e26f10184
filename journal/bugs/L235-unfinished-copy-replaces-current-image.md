# L235: a stale, unfinished copy overwrote the peer's current image

**Found by** a model that tested the fixes of the core. **State:** fixed. It was a regression of the fix of [L228](L228-blank-image-overwrites-unfinished-copy.md), and was never released.

**How it showed.** Node b had copied a part of a volume. Node a overwrote that volume alone, and b was promoted by force. Node a rejoined with its current image, but had restored its metadata from a backup, or had lost it
and then started with a missing or short image. The older blocks replaced a's, were served, and were reported as repaired. The quarantine kept only what fitted.

**Cause.** That fix refuses such an image as the source of the whole volume. The resync took the refusal for proof that each copied block is the newer one.

**Fix.** While no node supplies the whole volume, a block that was copied before the promotion overwrites only zeros, content that matches its own rolled-back checksum, an interrupted write,
or an image that an operator has accepted. Any other difference leaves both copies, as `no-good-copy`. The promoted node also reports the volume as `accepted-loss` whenever it keeps such a copy, also beside a blank disk.

**Cost.** The operator chooses the node with `repair --accept-loss`, which needs room in the quarantine for the other node's blocks. The additional report needs `acknowledge`.

**What remains,** by reasoning. A block that the peer has zeroed since the copy gets the older content. The rule also ends if a resync is interrupted after it has compared every uncopied block, but not every copied one.
Both are covered by the `accepted-loss` report.

**Failed attempt.** Without the exception for an interrupted write, one seed of L228's test failed with an unreadable copied block. That test cuts the peer's power during the resync.

**Rejected,** by reasoning. Accepting every image with data as the source lets the zeros of a truncated one replace the copied blocks, which is L228.

**Test.** `TestUnfinishedFirstCopyOverwritesNoUndatedData`. In each variant of the finder's script, a's image stays whole. A repair from a then restores every block, except in the variant that exceeds the quarantine, where it asks for room.
