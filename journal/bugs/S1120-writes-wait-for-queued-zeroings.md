# S1120: a guest's writes waited for all of its queued zeroings

**Found by** a model that wrote none of the code, in the unreleased fix of [S655](S655-crash-during-trim-stalls-flush.md).

**How it showed.** Beside six zeroings of 1 GiB, a write of 4 KiB to another range waited for 10 s, against 1.3 to 2.3 s before that fix.

**Cause.** A zeroing that exceeded the budget held up the primary's one queue. The flush that closes a large zeroing also joined the end of that queue, and later writes waited for it.
The fix's author had seen that writes would wait, and wrongly took it for no worse than that flush.

**Fix.** A write passes the waiting zeroings, and that flush goes to the front.

**Invariant.** Nothing passes a guest's flush, except that internal one, which covers only operations that have ended. A guest's flush passes nothing. Waiting operations hold their locks, so those that change places do not overlap.

**Result.** The script's longest write took 0.02 s in two runs, and 3.2 and 8.9 s before the fix of S655, in alternation on a busy machine.

**Test.** `TestWritePassesQueuedZeroingsAndFlushDoesNot`, with a fault point for the internal flush and one for the guest's. With a budget of two blocks, and that flush after three, 300 seeds each of `TestRandomFaults` and `TestRandomImageFailures` passed too.

**What remains.** A guest's flush waits for every earlier zeroing, and its later writes wait for the flush.
