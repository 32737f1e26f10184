# L214: an emptied witness widens the open case of L60

**Found by** the simulator: seed 52000590 of `TestRandomFaultsWithRepeatedContent` on b37678c. **State:** open, as part of [L60](L60-replay-over-later-write.md).

**How it shows.** A sole node logs a write, and its metadata is backed up. A later write returns the block to its earlier content. After a power loss, the metadata is restored and the witness is emptied.
The replay writes the old payload over the later write, and keeps and reports nothing.

**Cause.** A power loss before the payload's write-back leaves the same metadata and image, and there the replay is required. Only the witness could tell the two apart, so the backup may now have any age.

**Attempts.** None beyond those of L60. The oracle's `isUnnoticedReplay` allows the overwrite only if nothing knows a later state, and the block's last write repeats one from before the payload.

**Test.** `TestOracleAllowsUnnoticedReplayOverRepeatedContent` shows the loss.
