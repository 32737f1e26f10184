# K08: a restored snapshot of a sole node loses flushed writes without a report

**Suspected by** the models that studied [lost state](lost-state.md) and [incarnations](incarnations.md). **State:** open.

**How it shows.** A node that serves alone is restored from a block-level snapshot, and reboots. It serves the snapshot's data, and reports nothing. That loses the writes since its last publication at the witness, which its lease bounds at 9 s. If the witness was emptied too, it loses all writes since the snapshot.

**Cause.** No reachable machine has later state, so the restore looks like a power loss. This is inherent limit 4.

**Tried.** Two scripts restore the files in place and clear the run directory. One cuts the witness link before the snapshot, and lost 100 flushed blocks in 4 of 4 runs. The other empties the witness and starts the excluded peer, and lost them in 3 of 3. Both controls pass.
Not tried: a forgotten clone whose writes leave the volume, and a memory snapshot of a witness member that lets an excluded node take over.
