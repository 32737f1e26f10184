# S38: resync restarts

**Found by** a model that tested the manual's limits.

**How it shows.** A resync that keeps losing its connection starts again with nearly all its bytes, without end.

**Cause.** Only a checkpoint saves progress, and an attempt that is shorter than the timer of 500 ms makes none.

**Fix.** A resync that follows an interrupted one makes checkpoints after 20 ms, and then at doubling intervals up to those of the periodic checkpoint. Each attempt so keeps about half of its work or more, if it outlasts one sync. With attempts of 0.2 s, the finder's script ended after 21 attempts; it had made no progress in 67.

**Test.** `TestShortResyncAttemptsMakeProgress`. Its first version was too small: the periodic timer fell into an attempt, and finished the resync without the fix.

**Cost.** Up to seven further syncs of each volume that such a resync has written. The first attempt of each process of the primary keeps only the periodic checkpoint.

**In 0.5.0** the script nearly failed again, because an image took [one allocating write for each commit](../design/resync.md#one-allocating-write-for-each-commit).

**It shows again on a busy host.** On 63f84316 the script failed beside eleven others, with 53 attempts that each started with all 1,024 MiB, and then passed beside about eight. a9d18a25 failed in that second run.

**That cause,** from timestamps in a patched build. Of an attempt's 200 ms, the connection took 70, the pass over the holes 60 to 80, and the scan's own first search for data the rest. Each search reads both checksum files of up to 32 GiB. Most attempts compared no block.

**Second fix.** An attempt that follows an interrupted one omits the pass, unless over twice as many bytes are unsynced. A resync's searches double from 32 MiB. `TestRepeatedResyncAttemptStartsWithAShortSearchForData` shows both.
If the first attempt ends during the pass, the estimate of the time left counts holes as data.

On a host with a load average of over 140, the script had made no progress in 33 attempts. It now passed twice, once with 995 MiB copied in 66 attempts. Its control passes.

**What remains.** An attempt must outlast the connection, one chunk and one sync of the target's log.
