# A crash during an exclusion that a full witness refused stopped the pair

**Found by** a model that tested the fix of S72.

**How it showed.** The witness was full, and the primary's daemon was killed while its exclusion was in flight. Both daemons returned, but no node served: "the outcome of a swap (exclusion) is unknown". No data was lost.

**Cause.** The node stored and sent a new exclusion every 2 s. A new process must assume that a stored swap can still take effect, so it waits for a higher term, which a full witness does not store.

**Fix.** After a refused swap or a failed publication, an exclusion starts only once a swap that changes nothing has succeeded (`probeWitness`). So nothing is pending while the witness is known to be full.

**Cost.** One more round trip before an exclusion in that state.

**What remains.** A node learns that the witness is full at its next publication, within seconds. A crash during an exclusion before that still needs `fleet reclaim-space`.
The new process cannot tell a swap that was refused from one that is delayed in the network until the witness has space again. Withdrawing the second could give two writers.

**Rejected on paper.** Mirroring beside the pending swap, with durable writes and reads of the witness as a lease. It changes who may write, for a case that needs the operator anyway.

**Next step.** The two histories need not stay equal: a full etcd refuses puts, but accepts deletions. If each swap were conditional on the creation of a further key, the new process could delete that key,
read the unchanged record, and withdraw the swap. That changes every swap, the stored state, the simulator's witness and the model, and was not built.

**Test.** `TestFullWitnessLeavesNoExclusionPending` in `internal/membership`. The membership model has no full witness, and the change only delays a swap, so it is unchanged.

**Expected failure.** `S77-crash-during-exclusion-beside-full-witness.py` holds the exclusion back on the network, kills the primary, and fills the witness. No node serves within 30 s, whereas one does beside a witness with space.
