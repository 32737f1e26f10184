# O89: the record of an earlier process made a powered-off VM required

**Found by** a model that tested the fixes of the hooks. A VM has a hot-plugged volume at a crash or a failed switchover, starts again without it, and later powers off. A rescue VM plugs in its root volume, and unplugs it. `status` then reported the VM as down, or a restart of the daemon booted it. The fix of O82 (9a9c68e) caused it.

**Cause.** The node looked for a name's latest process among the volumes' current records. The rescue VM had overwritten the latest one, so the earlier one counted again.

**Fix.** Before each `on_check` and `on_promote`, the node marks the records of each process that is not the latest of its name. A marked record never makes its VM required.

**What remains.** No mark is made if all records of the later process are overwritten before either hook runs, which with `on_check` is within seconds of its start.

**Test.** `TestCrashOfAnEarlierProcessDoesNotMakeARescuedVMRequired`.
