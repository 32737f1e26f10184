# S50: snapshot delays guest

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A snapshot delayed a write behind queued discards for 5.5 s, with a `--max-delay` of 2 s.

**Cause.** `measureDelay` timed only the requests that the gate had, and the front ends take no further request while one awaits admission.

**Fix.** The waits of zeroings add up for as long as the guest has changes in flight. At half of `--max-delay`, discards [fail as unsupported](bug-K20-isolation-gaps.md). At the whole, write-zeroes requests fail the snapshot.
With the finder's script the write took 1.3 s, and 0.3 s with a limit of 0.5 s.

**Cost.** A guest that keeps several write-zeroes requests over data in flight for that long fails the snapshot, even if each is short.

**Test.** `TestQueuedZeroingsShareOneMaxDelay`.

**Rejected.** Adding up the waits of all requests would fail the snapshot of any guest that writes sequentially for 2 s. So a deep queue of large writes can still exceed the limit on a slow disk.
