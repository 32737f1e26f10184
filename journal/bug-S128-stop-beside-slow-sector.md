# S128: one slow sector turns a clean restart of the primary into a failover

**Found by** a model that tested the fixes of the replay and the probe. It is open.

**How it shows.** The sector of a recent write fails, or succeeds, after 7 s, while the disk answers all other requests. A clean stop of the primary takes 7.2 s,
the peer takes over, and so all VMs restart.

**Cause.** `probeImagesBeforeStop` returns after 1 s, but its `runOnVolume` keeps `v.userCount` at 1, and `closeVolume` waits for 0 without a progress notice.

**Did a fix cause it?** Yes: the probe before a clean stop, whose limit from [S110](bug-S110-probe-delays-restart.md) does not cover a read in flight. At 9bbb4f7 the stop takes 0.2 s, and the node stays the primary.

**Attempts.** No fix has been tried.

**Next step.** Let the stop finish without a read that the probe has abandoned, or send progress notices to the peer while `closeVolume` waits for it.

**Test.** The expected failure `test/knownbugs/scripts/S128-stop-beside-slow-sector.py`.
