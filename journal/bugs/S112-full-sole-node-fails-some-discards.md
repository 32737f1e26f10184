# S112: a full sole node still fails some discards of logged blocks

**Found by** a model that tested the fix of S42. **State:** fixed.

**How it shows.** With the disk full and a write only in the group log, a discard fails with `ENOSPC` if it has FUA, if an unaligned edge lies in a logged block, or if it is repeated nine times. No data is lost.

**Cause.** FUA waits for the write-back of all payloads, and an edge is a write. Each repetition logs zeros again, which uses up the group log.

**Fix.** A zeroing always reaches the image, so its FUA waits for no write-back. A block whose payload is zeros gets no further one.
The edge of a discard may supersede a payload although the write-back lacks space, since it needs no more.

**Limit.** An edge that leaves data in its block is a write of that data. It still fails with FUA, since the image has no room for it, and once the group log is full ([S42](S42-discard-on-full-sole-node.md)).

**Test.** `TestFullSoleNodeDiscardsPartOfLoggedWrite`.
