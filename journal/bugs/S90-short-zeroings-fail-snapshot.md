# S90: short zeroings beside writes failed a snapshot

**Found by** a model that tested the fixes on the clients' side. **State:** fixed.

**How it showed.** A snapshot failed for a delay of over 2 s, although the slowest request took 0.07 s.

**Cause.** The fix for [S50](S50-snapshot-delays-guest.md) added up the waits of zeroings until no change at all was in flight, which never happens on a busy volume.

**Fix.** They add up only while a request awaits admission, since only then can others wait unseen in a front end. That failure has its own message.

**Second fix.** Two clients whose large zeroings alternated still looked like one deep queue, since each awaited admission. A large zeroing is now admitted before its copies, so the gate sees each one's own wait.
With the finder's script, the slowest request took 1.9 s of the permitted 5 s, and the snapshot stayed ready in 5 of 5 runs.

**Tests.** `TestQueuedZeroingsShareOneMaxDelay/one_at_a_time_beside_writes` and `/two_clients_alternate`.
