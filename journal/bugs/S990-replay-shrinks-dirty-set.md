# S990: a replay could shrink the dirty set of a later checkpoint

**Found by** a model that read a9d18a25, and reproduced in a test of one replica. **State:** fixed. No loss was shown on a pair.

**How it showed.** A start found a truncated image, and made every block dirty in memory. On a full disk, the promotion's checkpoint kept the log from its oldest payload on. The next start replayed an earlier clean entry, and 95 of 96 blocks were dirty.
After a promotion the peer is compared in full, which hides that. In 0.5.0, the unlogged marks of an outdated replica had the same exposure.

**Cause.** The replay started at `replay_offset`, although the checkpoint has the effect of every entry before `log_offset`. Repeating those undoes any later change that has no entry.

**Fix.** Only payloads are taken from before `log_offset`. That also replaces a special case in `findReplayOffset`.

**Test.** `TestReplayOfPayloadsKeepsDirtySetOfLaterCheckpoint`.
