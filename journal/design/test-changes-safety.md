# Changed tests: replays, reports and failing seeds

A model that wrote none of this confirmed these rows. It rejected a wider form of the last change to rule 10, and proposed this one.

| Test | Change | Reason |
|---|---|---|
| `TestCompletionFromRestoredLogKeepsLaterWrite` | It first requires a refusal that leaves the image as it is, and then makes the earlier checks with `--force` and without the witness | [L301](../bugs/L301-complete-replays-restored-log.md). With the witness, `TestCompletionRefusesLogThatWitnessExposes` requires a refusal |
| The campaign's `checkCompletedImages` | It passes `--force` after a power loss of a node in sync | The same. Its check of the images is unchanged |
| The oracle's rule 2 | A read of a block with an open record may fail if the witness lists the serving node alone and its log has just failed a write, even if the excluded peer has the current replica | That is a storage fault of a sole node, class 2. The node must log the decision before it serves the block, and no node can take over. Seed 1104000806 on 6819ebe1 |
| `TestTruncatedImageCountsAsReplaced` | It calls `CloseUnprovenRecords` before its checks | [L422](../bugs/L422-replaced-image-hides-payload.md). The record now stays open until a connection or a promotion. `TestReplacedImageIsNoTornCopy` checks that those end it |
| The oracle's rules 4 and 6 | A resync may replace damage without a report if the source had a payload of that block at the exclusion | A flush closes no record with a payload, so the source decides it alone, and the block becomes dirty. Both tables then agree, and the target's bytes do not. A resync that was interrupted in a copy of that block, before the guest wrote the old content again, leaves the same state, and must cause no report: class 3. The oracle reads no close entries, so this also covers a payload that was closed but not yet released, for about 50 ms. Seed 1116000260 of `TestRandomImageFailures` on 984f945f |
| The oracle's `observeOutdated` | A stopping node's replica stays outdated when the node closes its volumes | The oracle took that for a readmission, and forgot the missed writes. Seed 1112001225 of `TestRandomFaultsBesideOutdatedReplica` on 24c8846b |
| The oracle's rules 4 and 6 | A block that an outdated replica has missed stays explained by that write when the replica then loses its metadata or its image | The oracle took the end of the condition outdated for a readmission. Seed 2000244 of `TestRandomFaultsBesideOutdatedReplica` on a3316366 |
| The oracle's rule 5 | A `checksum-mismatch` may name a torn block of a node that cannot read its log | That log counts as lost after 10 s, and nothing then tells the tear from damage or a restore, which must be reported: class 3. The oracle already allowed it for a log that is destroyed. Seed 32 of `TestRandomFaultsWithDamagedChecksumFiles` on 37f0f296 |
| `TestCleanStopDoesNotReadSlowSector` | It again requires that a probe follows the start, as in 0.4.0, instead of none | [L66](../bugs/L66-rollback-under-running-daemon.md). The limits for the stop, the failover and the in-sync state are unchanged. Its two companions of 0.4.0 are back |
| `L66-rollback-under-running-daemon.py` | Deleted | Its history is `TestRollbackUnderRunningNodeIsNoticed/clean_restart` |
| The oracle's rule 4 | A node may write an old payload over a valid block while its own log has a valid one | The logged payload is an intact copy, which the next pass or a replay writes. Seeds 1109001517* on 7d405ed2 and 1112001993 of the outdated replicas on e540a810 |
| The oracle's rule 1 | The disk is not checked at the acknowledgement if the node has lost metadata since the write began | As already for a replaced disk: the write was durable before that fault. Seeds 1104002150 on 7d405ed2 and 1103002561* on d28b596f |
| The oracle's rule 10 | A promoted node may lack the writes that its outdated replica had missed before its image was replaced | The operator has accepted that. Seed 1113001473* of the outdated replicas on e98937b1 |
| The oracle's rule 10 | If the promoted node's log has failed a write, a block may also hold a write that was open then. No earlier write is given up | That batch or a checkpoint may be durable, which the oracle's reader does not see. Class 2. Seed 1107001767* on e540a810 |
| The simulated operator | It also restarts a node whose status says so for an outdated replica, only in class 2 | Seed 21958* of `TestRandomBackups` on e540a810. In class 1 the node now creates the image by itself |
| The oracle's rule 6 | Damage needs no report at the end of a run if that node's log has a valid payload of the block | The run ended before the write-back, which is a write that replaces it. Seed 1107003468* on 060ab042 |
| The oracle's rule 10 | A block that a promoted outdated replica has missed may fail its reads | The failed write may have changed the image, and never its table. Class 2, and the rule's own text. Seed 1113002321* of the outdated replicas on 060ab042 |
| `TestReleasedFormats` | It allows a repaired `no-good-copy` of its damaged block | Node a's image check may find that block while the node serves alone, as the failed run's log shows. The report is true, and the repair is still required |

A seed with * has `-min-storage-faults 3`.
