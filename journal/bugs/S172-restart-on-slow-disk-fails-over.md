# S172: a restart of the primary on a very slow disk fails over

**Found by** a model that fixed [S169](S169-client-history-delays-restart.md). **State:** see the last paragraph. Until 0.5.0: open. No data is lost.

**How it shows.** Each cache flush of the primary's disk takes 400 ms or more, and twelve VMs run. The daemon is restarted, the peer takes over, and every VM loses its disk. With 200 ms, it does not.

**Cause.** A disk operation of the stop outlasts `disk_timeout`, so the node gives up its disk as hung. The stop's syncs of all volumes probably queue behind each other in the file system; that was not traced.

**Not tried.** Limiting how many volumes a stop syncs at once, or counting `disk_timeout` from the disk's last completed operation.

**Expected failure.** `S172-restart-on-slow-disk-fails-over.py` showed it in 3 of 3 runs with 600 ms. Its control, with 10 ms, passes.

**Closed in 0.5.0.** Images are written durably, so a stop syncs none, and it takes two checkpoints at a time. The script passed in its one run, although the stop took 24 s with 600 ms for each cache flush. `TestRestartOfPrimaryOnSlowDiskCausesNoFailover` in test/recovery has the history, with 400 ms and without a file system that queues the syncs.
