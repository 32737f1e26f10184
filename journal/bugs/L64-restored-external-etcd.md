# A restored external etcd let an excluded node take over

**Found by** a model that tested the manual's stated limits.

**How it showed.** An external etcd was restored to before b's exclusion, and nobody ran `fleet renew-incarnation`. Node b served old data, and both nodes wrote.

**Cause.** The restore kept the incarnation ID, so the old record counted as confirmed. The client ignored that the revision had gone back.

**Fix** (`internal/witness/restore.go`). Each node keeps the highest revision of its pair's `state/` keys in its run directory. On a lower one it writes a random `state/restore`, which is part of the incarnation for that pair.
Each write is also conditional on that revision. The cluster's own revision would not do, because other pairs soon raise it again.

**Cost.** Two more comparisons in each write to the witness.

**Second fix.** The first argument for the remainder overlooked the response's header. A snapshot restore sets the Raft term back to 2, and gives another cluster ID if the members or the token differ.
Either now counts like a lower revision. With etcd 3.4.23, one earlier restart and a snapshot from just after b had lost its link, b served old data before this change, and does not after it.

**Rejected on paper.** Taking every election for a restore would end failover whenever etcd's leader dies with the primary.

**What remains.** A node that has read no change of the pair's state since the backup, and finds the same cluster ID and no lower term, sees the same bytes as if its peer had died at that moment, and must then take over.
That is so after the restore of a data directory, or of a snapshot of a cluster that has had only its first election.
The state changes about every 5 s, so this takes a backup from the last seconds before that node lost the witness. `renew-incarnation` is still required for it.

**Tests.** `TestRestoreOfExternalEtcdStartsNewIncarnation` and `TestRestoreOfExternalEtcdIsDetectedWithoutLostWrite`.

**Expected failure.** `L64-restore-unseen-by-excluded-node.py` restores a real etcd to just after b lost its link, and b serves old data. After `renew-incarnation` it does not.

**Closed in 0.5.0.** The remainder cannot be detected on plain etcd, so [external clusters are refused](../design/witness-rules.md#external-etcd), and `restore.go` with its two tests is gone.
Tests: `TestExternalEtcdIsRefused`, and for the upgrade `TestReplacementOfExternalEtcd`. The same history on the built-in witness is `TestWitnessIsRestoredToBeforeAnExclusion`.
