# O118: a running VM whose only volume had moved stayed off after a failed switchover

**Found by** a model that tested the fixes of the hooks. **State:** fixed. The fix of [O111](O111-exiting-vm-is-forgotten.md) had caused it, and it was never released.

**How it showed.** A VM unplugged its only volume, and another attached it. A switchover stopped both and failed. Only the second started again, and `status` named no problem.

**Cause.** The first was recorded as displaced, and so as one that no hook may start.

**Fix.** A switchover forgets the displaced VMs that still run, before it stops them.

**Test.** `TestSwitchoverForgetsOnlyTheDisplacedVMsThatStillRun` failed before the fix. The finder's script exits with 0.
