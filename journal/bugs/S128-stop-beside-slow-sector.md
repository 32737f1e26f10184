# S128: one slow sector turns a clean restart of the primary into a failover

**Found by** a model that tested the fixes of the replay and the probe. **State:** fixed.

**How it shows.** The sector of a recent write fails, or succeeds, after 7 s, while the disk answers all other requests. A clean stop of the primary takes 7.2 s,
the peer takes over, and so all VMs restart.

**Cause.** `probeImagesBeforeStop` returns after 1 s, but its `runOnVolume` keeps `v.userCount` at 1, and `closeVolume` waits for 0 without a progress notice.

**Did a fix cause it?** Yes: the probe before a clean stop, whose limit from [S110](S110-probe-delays-restart.md) does not cover a read in flight. At 9bbb4f7 the stop takes 0.2 s, and the node stays the primary.

**Fix.** A stop reads nothing. It stores the samples, and the next start probes them: without pauses for 1 s, during which the resync does not end, so the pair does not look healthy earlier.
A probe's read has the longer timeout of a known slow sector. If one is in flight at a stop, the node serves until it ends, for up to six times `disk_timeout`.

**Rejected.** Linux cannot abandon a direct read, even at the exit of the process. Progress notices would prevent the failover, but hold the guests for the 7 s.

**A failed attempt.** The first version did not delay the resync, so a restarted node looked healthy before its probe had found a rollback.

**Cost.** After a clean restart, the pair is in sync up to 1 s later. A stop is up to 1 s shorter.

**What remains.** A slow read of verify or of a guest still delays a stop, and so does a probe's read on a primary that does not serve.

**Tests.** `TestCleanStopDoesNotReadSlowSector`, `TestStopServesGuestsDuringSlowReadOfProbe`.
