# S135: after the witness was emptied, a member's earlier disk crashed the leader or stopped the witness

**Found by** a model that tested the operator's tools.

**How it showed.** The witness was emptied by the runbook. One member later started on its disk from before that. The intact leader died with `panic: need non-empty snapshot`, or all three members hung, and a sole node stopped its guests.

**Cause.** etcd derives the cluster ID and the member IDs from the peer addresses and a token, and the token was etcd's constant default. So Raft took two unrelated logs for one.

**Fix.** Each empty member stores a random proposal. The first start, which already waits for every member, takes the token of a member that has started etcd, or else the lowest proposal.
A member of an earlier release counts as proposing the default. Existing data keeps its IDs, since etcd reads the token only at a first start. etcd now rejects the stale member's messages.
That member would wait forever, so it exits with the steps of its replacement once a majority shows another cluster ID.

**What remains.** A witness that an earlier release has emptied has the same IDs as before, until it is emptied again.

**Test.** `TestMemberFromBeforeEmptyingIsRefused` in `internal/witness/server`.

**Rejected.** A proposal that is only in memory: a member that restarts during the first start could give the two others different tokens.

**In 0.5.0** that remainder is an upgrade step: empty such a witness once more, or erase the earlier disks. etcd cannot change the ID of existing data, and in a rolling upgrade every member's disk looks like such an earlier one. It loses no data.
