# A restored external etcd let an excluded node take over

**Found by** a model that tested the manual's stated limits.

**How it showed.** An external etcd was restored to before b's exclusion, and nobody ran `fleet renew-incarnation`. Node b served old data, and both nodes wrote.

**Cause.** The restore kept the incarnation ID, so the old record counted as confirmed. The client ignored that the revision had gone back.

**Fix** (`internal/witness/restore.go`). Each node keeps the highest revision of its pair's `state/` keys in its run directory. On a lower one it writes a random `state/restore`, which is part of the incarnation for that pair.
Each write is also conditional on that revision. The cluster's own revision would not do, because other pairs soon raise it again.

**Cost.** Two more comparisons in each write to the witness.

**What remains.** A node that has read no change of the pair's state since the backup sees the same bytes as if its peer had died at that moment, and must then take over.
The state changes about every 5 s, so this takes a backup from the last seconds before that node lost the witness. `renew-incarnation` is still required for it.

**Test.** `TestRestoreOfExternalEtcdStartsNewIncarnation`.

**Expected failure.** `L64-restore-unseen-by-excluded-node.py` restores a real etcd to just after b lost its link, and b serves old data. After `renew-incarnation` it does not.
