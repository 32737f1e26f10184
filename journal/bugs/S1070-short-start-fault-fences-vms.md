# S1070: a start fault of a second fenced the node's VMs

**Fixed,** and never released. Found by a model that wrote none of the code, when it tried to break the fix of S684.

The unit restarts the daemon every 100 ms, so three starts had failed after half a second. The fourth then slept for 3.5 s, although the fault ended meanwhile, and the peer fenced every VM of that node.

**Cause:** the pause counted starts, and not time. **Fix:** it also requires that the starts have failed for `takeover_timeout`.

**Test:** `TestFailedStartsWithinTakeoverTimeoutCauseNoPause`, which fails without the fix.
