# S38: resync restarts

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A resync that keeps losing its connection starts again with nearly all its bytes, without end.

**Cause,** from reading the code. Only a checkpoint saves progress, and an attempt that is shorter than the timer of 500 ms makes none.

**Next step.** Make a checkpoint after the first few MiB of each attempt.

**Test.** The expected failure `S38-resync-restarts-after-timeouts.py` in `test/knownbugs/scripts`.
