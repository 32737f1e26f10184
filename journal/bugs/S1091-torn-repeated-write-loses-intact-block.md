# S1091: a torn, repeated write makes a block unreadable beside an intact copy

**Found by** a checker with random faults, whose author is a model that wrote none of the code. **State:** open, without a test. 0.5.0 has it too.

**How it shows.** A sole node's image fails reads and writes. Two writes to a block fail, and one tears it. The image then works, and the peer returns with the acknowledged version. The block still fails its reads with `no-good-copy` until it is rewritten, in 2 of 2 runs.

**Cause,** by reading. `DecideOpenBlock` returns `MarkBad` with the second record's checksum, and the fix of [S1034](S1034-repeated-failed-write-loses-block.md) applies only to `LeaveOpen`.

**Proposed fix.** Apply `isUnacknowledged` to `MarkBad` too.
