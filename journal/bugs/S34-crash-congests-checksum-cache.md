# S34: a congested checksum cache made a working disk count as hung

**Found by** a model that tested the data path. **State:** fixed.

**How it showed.** After a crash at full size, the replay overfilled the checksum cache. Every write waited for the write-backs, the node declared its disk stalled, and the peer took over. A cache of 1 MiB on a slow disk did the same without a crash.

**Cause.** A write that waits for the cache holds a stall token, and recorded no progress however many write-backs finished.

**Fix.** It records progress when its own table finishes a write-back, or when the node's backlog reaches a new minimum. Counting every write-back of the node would let busy volumes hide a hung table for ever.

**A failed attempt.** I first counted only the new minimum. The script with the crash passed, but the one with the small cache failed. I assume that its deep queue refills the cache as fast as it drains.

**What remains.** The writes still wait until the cache has drained, so the pause after such a crash is still longer than that of an ordinary restart.

**Tests.** `TestWriteThatWaitsForWriteBacksCountsThemAsProgress` in `internal/replica` fails without the fix, and `TestWriteThatWaitsForAHungWriteBackIsAStall` guards the other side.
The script with the small cache passed once with the final fix; it is intermittent, so that proves little. The script with the crash passed once with the first attempt, which the final fix includes.
