# S156: a dead daemon's hook shut down the VMs of the next daemon

**Found by** a model that tested the fixes of undecided ranges and hooks. **State:** fixed. It came with the fix of [S151](S151-stop-during-vm-start.md), and was never released.

**How it showed.** The daemon crashed during a switchover. The next one started a VM again, which then got the power button and stayed off.

**Cause.** The loop that repeats the button ran in a subshell. Only the hook's first process dies with the daemon.

**Fix.** The loop runs in that process.

**Test.** `TestPowerButtonIsNotRepeatedAfterTheHookIsKilled`.
