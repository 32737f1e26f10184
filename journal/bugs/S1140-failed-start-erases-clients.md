# S1140: a start on a nearly full run directory erased the clients of 0.5.0

**Found by** a model that wrote none of the code, in a test of the fix of [S772](S772-connection-burst-causes-failover.md). No release had it. **State:** fixed.

**How it showed.** `run_directory` was on XFS with under 2 MiB free, and the node had been upgraded from 0.5.0 in the same boot. One start failed. After space was freed, the daemon refused each running vhost-user guest for good.

**Cause.** The node looked for the older release's region by mapping it, and took `ENOSPC` to mean that it did not exist, so it removed the file. XFS also fails `fallocate` for a range that is allocated.

**Fix.** The node asks whether the region exists, and removes it only after it has read that it is empty. Any error fails the start.

**Test.** `TestFailedStartKeepsRegionOfRelease050`.
