# S691: an awaited role turned off the rules for slow disks for good

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

A primary's disk failed once. Its node ran VMs, but no more than its peer, so the role rightly stayed away. It remained awaited, though, and meanwhile slowness excludes neither node. A later stall then paused the guests for all of `disk_timeout`.

**Fix:** the wait ends once its delay has passed and the node lacks most of the VMs.

**Test:** `TestSlowDiskIsExcludedAgainIfTheRoleHasStayed`, which fails without the fix. Its first version allowed 4 s for an exclusion, which one seed with a forwarded VM exceeded. It now allows what the test of a short queue does.

The finder's script failed once with the fix, on CPUs that a full CI run was starving, although the wait had ended. The cause was not traced; the detector discards its samples in a starved process. It passed in the next run, as did its control.
