# O101: a failed switchover leaves a VM with only a shared read-only volume off

**Found by** a model that reran the script of [O98](bug-O98-restarted-reader-counts-as-off.md). **State:** open.

**How it shows.** Two VMs have only one shared read-only volume. A restart of the daemon interrupts a switchover that is shutting them down. One starts again, and the other stays off, which `status` reports. That happened in 5 of 8 runs.

**Cause,** by reading. Only a volume's latest VM can expect a restart. The VM that starts first takes that role from one that is still shutting down.

**Attempts.** None.
