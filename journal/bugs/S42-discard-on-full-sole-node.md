# S42: discard on full sole node

**Found by** a model that tested the data path. **State:** fixed.

**How it shows.** A full sole node fails discards with `ENOSPC`, and cannot readmit a peer that has space.

**Cause.** A zeroing first writes back all pending payloads, also those that it would erase.

`FinishMerge` also ended the connection if the write-back failed with `ENOSPC`.

**Fix.** After such a failure, a discard supersedes the payloads in its blocks with payloads of zeros, as a large write does with its data. Zeros that the image has no space for become a hole.
If the group log has no room, the discard first frees its other blocks, and tries the write-back again. A full sole node readmits its peer, and then counts as failed, as after any other error of the write-back.

**Rejected.** Dropping the covered payloads from memory: the log would still hold them, and a replay after a later interrupted write to the block would bring them back.

**Cost and limit.** The peer takes over, so the VMs restart there. With a full group log too, a discard that frees less than the pending payloads need still fails.

A later review, by reading, found no small fix for that. The log releases a volume's payloads only from the oldest on, and a record of zeros, however short, must last as long as the payloads that it supersedes.
It would hold the last free segment, which all commits need. A fix needs such records to be carried into each new segment.

**Tests.** `TestFullSoleNodeDiscardsLoggedWrite`, `TestDiscardFreesSpaceForWriteBackWhileGroupLogIsFull` and `TestPeerTakesOverFromFullSoleNode`.
The finder's script now stops in its set-up, since a flush on the full node rightly fails. Without that flush, each of its halves passes, but it then stops the node that has taken over.

**Expected failure.** `S42-small-discard-on-full-sole-node.py` gets ENOSPC for a discard that covers logged writes and frees one block. One that frees 16 MiB succeeds.

## In 0.5.0

**Rule:** [a sole node logs no payloads](../design/sole-node-without-payloads.md), and closes a write before it acknowledges it. **Test:** `TestSoleNodeDiscardsOnFullDisk` in the simulator. The one replay of a log that an earlier release has left in a crash is a part of L60's known issue.
