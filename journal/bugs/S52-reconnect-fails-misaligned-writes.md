# S52: reconnect fails misaligned writes

**Found by** a model that checked clients' histories. **State:** fixed.

**How it shows.** During the resync after an outage of both nodes, a reconnection fails misaligned writes at once.

**Cause.** `replication/lost_writes.go` counts a loss at every new link until the resync ends.

**Fix.** A split write fails only if this node may have lost a write since it started: by a failed sync, or because a link has found the replica outdated. A power loss precedes every write of the process. It has no cost.

**Tests.** `TestReconnectionAfterOutageFailsNoSplitWrite`. `TestSplitWriteFailsIfBothNodesLoseOnePart` still shows the failure that must remain.
