# O114: a failed switchover starts a powered-off VM that only read a shared volume

**Found by** a model that fixed [O101](O101-reader-misses-restart.md). **State:** fixed.

**How it shows.** Two VMs have only one read-only volume, which they share. The one that started second is powered off. A switchover fails in `on_demote`, and the `on_promote` that follows starts that VM again. A restart of the daemon leaves it off.

**Cause.** The node records a power-off only for a volume's owner. A VM that owns no volume counts as off only if that owner is.

**Fix.** The node [records processes instead of volumes](../design/per-vm-hooks.md).

**Test.** `TestFailedSwitchoverLeavesAPoweredOffReaderOff`.
