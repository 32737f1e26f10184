# S90: short zeroings beside writes failed a snapshot

**Found by** a model that tested the fixes on the clients' side. **State:** partly fixed.

**How it showed.** A snapshot failed for a delay of over 2 s, although the slowest request took 0.07 s.

**Cause.** The fix for [S50](S50-snapshot-delays-guest.md) added up the waits of zeroings until no change at all was in flight, which never happens on a busy volume.

**Fix.** They add up only while a request awaits admission, since only then can others wait unseen in a front end. That failure has its own message.

**Left.** Two clients whose large zeroings alternate look like one deep queue, and can still fail the snapshot early.

**Test.** `TestQueuedZeroingsShareOneMaxDelay/one_at_a_time_beside_writes`.

**Rejected,** without a trial. Resetting the sum whenever a zeroing ends with no request behind it would let one idle client hide the deep queue of another. The gate would have to know each request's queue, and what waits in it.

**Expected failure.** `S90-alternating-zeroings-fail-snapshot.py`: with two clients, the snapshot failed although the slowest request took 1.8 s of the permitted 5 s. With one, it stays ready.
