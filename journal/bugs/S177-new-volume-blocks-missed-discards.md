# S177: a new volume keeps a full peer from applying the missed discards

**Found by** a model that tested the fixes of the resync. It is a gap in the fix of [S165](S165-resync-writes-before-it-discards.md). **State:** open. No data is lost.

**How it shows.** While a node is stopped, a guest discards 200 MiB, and the operator creates a thick volume of 200 MiB. The data fits, but each attempt to rejoin ends with `ENOSPC`, and the pair has one copy.
If the node's disk is completely full, an empty sparse volume of 8 MiB has the same effect, on ext4 and XFS. Deleting the new volume ends both cases.

**Cause.** The peer creates the new volume's state file, and allocates a thick image, in the handshake. That fails before `runResync` starts, which would free the space.

**No fix was tried,** and the finder proposed none. The creation would have to follow the pass over the holes of the existing volumes.

**Expected failure.** `S177-new-volume-blocks-missed-discards.py` shows the thick case. Its control creates the volume after the rejoin.

**Narrower in 0.5.0.** A thick image that does not fit is allocated at the end of the resync instead: `TestVolumeThatFitsOnlyAfterMissedDiscardsIsCopied`. A disk without room for the new volume's metadata still ends the handshake, and the script now shows that case.
