# S145: a restart during `on_promote` left the starting VMs off

**Found by** a model that tested the fixes of the probe and the hooks. **State:** fixed. For a crash it came with the fix of [O94](O94-hook-outlives-crashed-daemon.md); 0.3.0 has it for a clean restart.

**How it showed.** The daemon restarted while `qemu-vms` was starting four VMs. The next `on_promote` succeeded, and all four stayed off.

**Cause.** The hook was killed with the first process of each `qemu -daemonize`. The second process went on, so the next hook skipped its VM. It then found its parent gone, and exited.

**Fix.** `qemu-vms` starts QEMU in a session of its own. After a crash, the next daemon also lets an `on_promote` finish, unless the node is demoted or `vms stop` runs.

**Tests.** `TestQEMUFinishesItsStartAfterTheHookIsKilled` and `TestNextPromotionWaitsForOrphanedHook`.
