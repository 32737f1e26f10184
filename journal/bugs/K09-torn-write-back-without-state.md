# K09: A torn write-back was served in place of the intact payload

**Suspected by** a model that reviewed the checkers ([fourth review](../design/checker-review.md)), and then shown by a script.

**Symptom.** A sole node crashed during a write-back, and lost both state files. After `promote --force` it served the torn block, and the intact payload was in the quarantine.

**Cause.** The loss of the state files counted as a rollback of the group log, so the image won. With the checksums gone, nothing kept a read from accepting it.

**Fix.** The payload's checkpoint number ([L60](L60-replay-over-later-write.md)) shows that the group log is as new as the superblock. The payload is then replayed once that is confirmed, as after any crash.
If the payload is older, as after a write-back that has stalled for seconds, or if the witness does not answer, the image stays. The table then gets the payload's checksum, so reads of the block fail.

**Cost.** In that second case, a block that does hold a later write needs `repair --accept-loss`.

**Tests.** `TestTornWriteBackIsReplayedAfterLossOfStateFiles` and `TestUndecidedTornWriteBackIsNotServedAfterLossOfStateFiles`.
