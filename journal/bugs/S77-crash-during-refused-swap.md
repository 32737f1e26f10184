# A crash during an exclusion that a full witness refused stopped the pair

**Found by** a model that tested the fix of S72.

**How it showed.** The witness was full, and the primary's daemon was killed while its exclusion was in flight. Both daemons returned, but no node served: "the outcome of a swap (exclusion) is unknown". No data was lost.

**Cause.** The node stored and sent a new exclusion every 2 s. A new process must assume that a stored swap can still take effect, so it waits for a higher term, which a full witness does not store.

**Fix.** After a refused swap or a failed publication, an exclusion starts only once a swap that changes nothing has succeeded (`probeWitness`). So nothing is pending while the witness is known to be full.

**Cost.** One more round trip before an exclusion in that state.

**What remains.** A node learns that the witness is full at its next publication, within seconds. A crash during an exclusion before that still needs `fleet reclaim-space`.
The new process cannot tell a swap that was refused from one that is delayed in the network until the witness has space again. Withdrawing the second could give two writers.

**Rejected on paper.** Mirroring beside the pending swap, with durable writes and reads of the witness as a lease. It changes who may write, for a case that needs the operator anyway.

**Not built.** A full etcd refuses puts, but accepts deletions. If each swap were conditional on the creation of a further key, the new process could delete that key,
read the unchanged record, and withdraw the swap. That changes every swap, the stored state, the simulator's witness and the model, and no pair could fail over until an operator came.

**Closed in 0.5.0.** The witness reclaims its space by itself. Each member compacts and shrinks its database when it sees the alarm, and clears the alarm 15 s later, so that all have shrunk by then.
The pair in this history then serves after about 16 s; the script showed no violation in 5 of 5 runs. A witness whose *current* values fill its quota would stay full, but the pairs' quotas exclude that.

**Tests.** `TestFullWitnessLeavesNoExclusionPending` in `membership`, and `TestFullWitnessShrinksItselfAndAcceptsSwaps` in `witness/server`.
