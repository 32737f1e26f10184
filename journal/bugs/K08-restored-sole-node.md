# K08: a restored snapshot of a sole node loses flushed writes without a report

**Suspected by** the models that studied [lost state](../design/lost-state.md) and [incarnations](../design/incarnations.md). **State:** see the last paragraph. Until 0.5.0: open.

**How it shows.** A node that serves alone is restored from a block-level snapshot, and reboots. It serves the snapshot's data, and reports nothing. That loses the writes since its last publication at the witness, which its lease bounds at 9 s. If the witness was emptied too, it loses all writes since the snapshot.

**Cause.** No reachable machine has later state, so the restore looks like a power loss. This is inherent limit 4.

**Tried.** Two scripts restore the files in place and clear the run directory. One cuts the witness link before the snapshot, and lost 100 flushed blocks in 4 of 4 runs. The other empties the witness and starts the excluded peer, and lost them in 3 of 3. Both controls pass.
Not tried: a forgotten clone whose writes leave the volume, and a memory snapshot of a witness member that lets an excluded node take over.

**Why no fix is possible.** In each part, the two histories leave the same bytes on every machine that runs, and the first must be served without an operator.

| Part | Must serve | Must not |
|---|---|---|
| A recent snapshot | The sole node is cut off from the witness, and loses power at time T (M7) | A snapshot is taken at T. The node acknowledges writes under its lease, and is restored |
| An emptied witness | The sole node stops at T, and the witness is emptied. Both nodes start (M14) | The node runs after T, and is restored to T. Only the emptied witness knew of that run |
| A forgotten clone | The witness loses its state, and the pair confirms its record | A clone has served alone before that, and is down. Only the witness knew of it |
| A memory snapshot of the witness | The witness is paused at T, and the primary dies. The secondary takes over (A1) | The primary excludes the secondary after T, and dies. The witness is put back to T |

A file's change time shows the scripts' restore, which writes the files in place, but not a block-level one, so it was not used.
The first part would end if each flush of a sole node waited for the witness. That gives up the lease (M5), and puts the witness on the write path.

**An independent check** found the bytes equal in all four parts, with these limits:

- The first part needs no cut link. The writes since the last renewal, about 1 s, are lost in the same way. Refusing a node whose last renewals had failed would not help, since the snapshot can precede the cut.
- In the second part, the node does see that the witness has lost its record, in both histories. Refusing there would stop every degraded pair that reboots while a witness is replaced, against M14, and a witness that was restored to T would remain.
- The fourth part holds only if the secondary has read no state from after T. Otherwise the [revision](L64-restored-external-etcd.md) exposes it, for any witness.
- The argument does not cover a restore that overwrites the files in place, as `cp` does in an existing directory. The inodes stay, but the change times expose it. That was not built:
  a `chown`, a relabeling or a failed write of the superblock before a reboot also changes them, and would stop a pair with intact data.

**0.5.0 closes the second and the third part:** [a degraded pair's lost record](../design/witness-rules.md#a-lost-record) needs an unexpired lease or `confirm-pair`. The script with the emptied witness then exits with 0.
Tests: `TestLostDegradedRecordWaitsForAnOperatorOnceTheLeaseHasExpired` and `TestDegradedPairWaitsForConfirmationAtEmptiedWitness`.
The fourth part has become wider: the comparison of revisions went with the external clusters, so a memory snapshot is exposed only to a node that has read a later *record*.

**Closed in 0.5.0.** A sole node's flush waits until the witness holds its log position, which exposes any restore that loses a flushed write. `TestRestoreOfSoleNodeLosesNoFlushThatPrecededItsNextLeaseRenewal` in test/recovery has the history: the flush is not acknowledged while the link is cut, and the restored node does not serve. What remains is in class 3 of the [fault model](../../docs/reference/guarantees.md): unflushed writes, and a restore of the witness to the same instant, a memory snapshot included. `degraded_flush = "local"` gives up this rule.

**Open** for that remainder. The window of about 2 s for a pair, and the outcome of a memory snapshot of the witness, are choices.

**Expected failure in 0.6.0:** `TestExpectedFailureK08` in test/simulation.
