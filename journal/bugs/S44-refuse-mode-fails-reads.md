# S44: refuse mode fails reads

**Found by** a model that tested membership. **State:** fixed.

**How it showed.** With `degraded_writes = "refuse"`, reads in flight failed 15 s after the loss of the peer.

**Cause.** `AbortStarted` aborted reads too, although only writes were refused.

**Fix.** It spares the reads of a volume that still serves them. Each still needs the lease when it completes.

**Test.** `TestReadsInFlightSurviveTheRefusalOfWrites`.
