# S69: slow sectors stalled a guest for 7 s each

**Found by** a model that tested the fix of L45, which had caused it.

**How it showed.** Eight adjacent sectors of the secondary failed their reads after 7 s. When verify met them, a write to a healthy block of the same 128 KiB waited for 56 s,
and so did every flush behind it. The pair showed healthy.

**Cause.** After a failed read of a chunk, the replica read each block in turn under the chunk's range lock. Each read had the longer timeout of L45, so nothing bounded the sum.

**Fix.** A scan's `Examine` carries the flag `MayDecline`. A node declines a chunk that it knows to be slow, or whose reads have taken half of `disk_timeout`.
The scan then reconciles one block at a time, each under its own lock. An examination that cannot decline, as for a guest's read, extends the timeout of one slow read only, so a second counts as a stall.

**Cost.** One flag in the protocol. A chunk with a slow block takes 32 round trips. A write to a bad block itself still waits for that block's read, and for its read-back.

**Tests.** `TestSlowSectorsDoNotStallGuestDuringVerify` and `TestSlowSectorsDoNotStallGuestDuringRebuild` in `test/simulation`. The first also covers reads of 2 s and 4 s, which were never stalls.

**Rejected.**

- Counting the chunk's other blocks as unreadable after one slow failure. They would be reported falsely, and in a rebuild their reads would fail.
- Releasing the lock during a slow examination. That converts checksums and feeds the image check, so no write may pass it.

**What remains.** A rebuild reads each slow bad sector again while its pass is longer than the delay before the next read, so it takes two or three such passes.
