# O101: a failed switchover leaves a VM with only a shared read-only volume off

**Found by** a model that reran the script of [O98](O98-restarted-reader-counts-as-off.md). **State:** fixed for VMs that have a name.

**How it showed.** Two VMs have only one shared read-only volume. A restart of the daemon interrupts a switchover that is shutting them down. One starts again, and the other stays off, which `status` reports. That happened in 5 of 8 runs.

**Cause.** Only a volume's latest VM could expect a restart. A reader never did, so nothing ran `on_promote` after it had exited. And the VM that started first took that role from one that was still shutting down.

**Fix.** Each attached VM that shares a volume expects its restart in the volume's list of users, which outlives the daemon. That ends when a later process has its name, at `vms stop`, with the term, or after 10 minutes.

**Cost.** None.

**Test.** `TestFailedSwitchoverRestartsEachVMOfASharedVolume` lets the VMs exit one at a time after `on_demote` has failed. Before the fix the reader stayed off in both orders.

**Left.** The test's first version also showed the opposite, with and without the fix: [O114](O114-failed-switchover-starts-powered-off-reader.md).
