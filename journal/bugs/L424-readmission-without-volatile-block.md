# L424: a node was readmitted without a block that its source could not sync

**Found by** seed 2000334 of `TestRandomFaultsBesideOutdatedReplica` on a3316366. **State:** fixed. No release had it.

**How it showed.** A sole node's image failed its syncs, and a failed zeroing left an open record. The peer was readmitted without that block's earlier writes, and later served its old content.

**Cause.** No decision may rest on content that may be volatile, so the block was postponed, and in the end deferred. Only a block whose record both nodes have may be deferred. The check for that came after the one for volatile content.

**Fix.** Before a readmission, table B decides such a block too. The target gets the chosen bytes durably first. If the source then loses them, its copy fails its checksum, and is repaired.

**Rejected.** Refusing the readmission would leave the failing disk as the only copy.

**Test.** `TestReadmittedNodeHasBlockUnderUndecidedRecord`, with the fault point `readmit-without-volatile-block`.
