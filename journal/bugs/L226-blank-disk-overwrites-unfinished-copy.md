# L226: a blank disk that rejoined overwrote the promoted node's unfinished first copy

**Found by** a model that tested the last fixes of the resync and the promotion. **State:** fixed. 0.3.0 kept the copied blocks.

**How it showed.** A node had copied a quarter of a volume when its peer's disk died. The peer started on a new disk, the node was promoted by force, and the peer needed [a `rejoin`](S153-blank-disk-diverges-after-promotion.md).
The whole volume then read as zeros.

**Cause.** A rejoin marked every replica as restored, also one that had just been created empty. That one then no longer counted as incomplete, and was accepted as the source.

**Fix.** An incomplete replica gets no such mark.

**A test hid it.** The undo of S153's fix had added a wait to the test below, which removed this order of starts. The test also checked only that the block was readable.

**Test.** `TestUnfinishedFirstCopyStaysReadableIfPeerIsBlank` now runs both orders, and compares the content.
