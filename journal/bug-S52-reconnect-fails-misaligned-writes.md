# S52: reconnect fails misaligned writes

**Found by** a model that checked clients' histories. **State:** open. No fix has been tried.

**How it shows.** During the resync after an outage of both nodes, a reconnection fails misaligned writes at once.

**Cause,** from reading the code. `replication/lost_writes.go` counts a loss at every new link until the resync ends.

**Next step.** Count each loss once.

**Test.** The expected failure `S52-reconnect-after-outage-fails-writes.py` in `test/knownbugs/scripts`.
