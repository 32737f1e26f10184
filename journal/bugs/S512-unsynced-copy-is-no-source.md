# S512: a torn block was rejected although the failed image had the write

**Found by** seed 2000182108 of `TestRandomFaultsBesideOutdatedReplica` with three storage faults. **State:** fixed. No release had it.

**How it showed.** A power loss of both nodes tore one copy. The other image had the whole write, and failed its syncs after the start. The block became `bad`, in class 1.

**Cause.** A copy that cannot be synced counted as unreadable, so that no decision would rest on it. Table B then had no source.

**Fix.** Table B gets that copy as it was read. If it is chosen, the current replica stores it durably, and the outdated one still counts as having missed the block.

**Test.** `TestUnsyncedCopyOfOutdatedReplicaReplacesTornOne`, with the fault point `unsynced-copy-is-no-source`.
