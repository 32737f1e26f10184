# L510: a sole node took its current replica for an outdated one

**Found by** seed 2000082038 of `TestRandomFaultsBesideOutdatedReplica` with three storage faults, as a false report. **State:** fixed. No release had it.

**How it showed.** The link ended in the last step of a readmission, and the node then served alone. A write and the next sync of its image failed. The block was reported as `no-good-copy`, and its reads failed although its content matched the record.

**Cause.** The volume's mark of the outdated side outlasts its link, since started requests need it. Nothing removed it when the replica became current without a link: in that step, by `repair --accept-loss`, or by a forced promotion.
With the mark, the node also wrote over open records without deciding them. The model shows a wrong read without that rule (`DecideBeforeWrite`), but no seed did.

**Fix.** Every change of the condition removes the mark, unless the replica stays outdated.

**Test.** `TestAcceptedReplicaDecidesItsOpenRecords`, with the fault point `current-replica-counts-as-outdated`.
