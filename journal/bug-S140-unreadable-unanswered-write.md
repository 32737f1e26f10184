# S140: a bad sector under an unanswered write is not repaired after an outage

**Found by** a model that reviewed the checkers. **State:** open.

**How it shows.** In the simulator: seed 34100829 of `TestRandomFaults` on commit fbaa733. After an outage whose resync has not ended, the primary loses power with a write that only it has recorded, and that block becomes a bad sector.
Reads fail until it is rewritten, although the peer's copy is intact and no guest saw the write succeed.

**Cause.** The evidence equals that of [L58](bug-L58-read-error-loses-unflushed-write.md), in which the unreadable copy holds an acknowledged write. The seed also fails without that fix.

**Attempts.** None. The oracle was not widened for it.
