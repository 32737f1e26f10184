# S90: short zeroings beside writes failed a snapshot

**Found by** a model that tested the fixes on the clients' side. **State:** fixed.

**How it showed.** A snapshot failed for a delay of over 2 s, although the slowest request took 0.07 s.

**Cause.** The fix for [S50](bug-S50-snapshot-delays-guest.md) added up the waits of zeroings until no change at all was in flight, which never happens on a busy volume.

**Fix.** They add up only while a request awaits admission, since only then can others wait unseen in a front end. That failure has its own message.

**Left.** Two clients whose large zeroings alternate look like one deep queue, and can still fail the snapshot early.

**Test.** `TestQueuedZeroingsShareOneMaxDelay/one_at_a_time_beside_writes`.
