# With a full and slow witness, the nodes' exclusions kept them from connecting

**Found by** a model that tested the fix of S36.

**How it showed.** With replies of 3 s, no node served after a link cut until the alarm was cleared.

**Cause.** Both nodes repeated their refused exclusions with the same period, so one of them always had a pending swap.

**Fix.** A node whose exclusion was refused, and whose peer's hello shows a swap, waits for up to 10 s more, in which the peer withdraws that.
The wait is bounded, because the peer may have lost the witness. It only delays a swap, so the model, which has no time, is unchanged.

**Cost.** After the alarm is cleared, such a node's exclusion can start up to 10 s later.

**Test.** `TestRefusedExclusionWaitsForPeerSwap` in `internal/membership`.
