# O114: a failed switchover starts a powered-off VM that only read a shared volume

**Found by** a model that fixed [O101](O101-reader-misses-restart.md). **State:** open. It shows with and without that fix.

**How it shows.** Two VMs have only one read-only volume, which they share. The one that started second is powered off. A switchover fails in `on_demote`, and the `on_promote` that follows starts that VM again. A restart of the daemon leaves it off.

**Cause.** The node records a power-off only for a volume's owner. A VM that owns no volume counts as off only if that owner is.

**Attempts.** None. A reader never writes, so its power-off looks like a QEMU that fails at start-up.

**Test.** The expected failure `O114-failed-switchover-starts-powered-off-reader.py`.
