# S44: refuse mode fails reads

**Found by** a model that tested membership. **State:** open. No fix has been tried.

**How it shows.** With `degraded_writes = "refuse"`, reads in flight fail 15 s after the loss of the peer.

**Cause,** from reading the code. `AbortStarted` aborts reads too, although only writes are refused.

**Next step.** Abort reads only if the node does not serve.

**Test.** The expected failure `S44-refuse-mode-fails-reads.py` in `test/knownbugs/scripts`.
