# S112: a full sole node still fails some discards of logged blocks

**Found by** a model that tested the fix of S42. **State:** open. No fix has been tried.

**How it shows.** With the disk full and a write only in the group log, a discard fails with `ENOSPC` if it has FUA, if an unaligned edge lies in a logged block, or if it is repeated nine times. No data is lost.

**Cause,** from reading the code. FUA waits for the write-back of all payloads, and an edge is a write. Each repetition logs zeros again, which uses up the group log.

**Expected failure.** `S112-fua-discard-on-full-sole-node.py` shows the case with FUA. Without FUA, the discard succeeds.
