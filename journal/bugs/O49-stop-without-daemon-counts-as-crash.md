# O49: `vms stop` without a daemon counted as a crash

**Found by** a model that tested the hooks.

**Cause.** The fix of O04 recorded the expected stop only through a running daemon.

**Fix.** The command records it in the run directory itself, as described for O47. The next daemon reads it, and also cancels a restart that an unfinished switchover had left.

**Test.** `TestVMsThatAnOperatorStopsWithoutADaemonAreNoProblem`.
