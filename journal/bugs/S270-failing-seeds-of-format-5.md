# S270: failing seeds of the random simulation

**Found by** `TestRandomFaults` on a0f6aecc. **State:** every failing seed is closed or has a known issue, but new seeds still find bugs. The last section has the latest counts.

Of 7,925 fresh seeds 6 fail, and of 4,350 with `-min-storage-faults 3` (marked *) 4 do. A seed's meaning changes with the code.

| Seeds | What happens | Cause |
|---|---|---|
| 24888, 28063 | Both nodes lose power up to 4 s after a readmission, and the witness is restored or emptied. The pair waits for `confirm-witness` or `promote --force`, because one node "has new or restored metadata" | Fixed. A block that the resync's source could not read stayed dirty beyond the readmission, even after a guest's write, and a start took that for service alone. The rejection gives both nodes the same checksum, so it now cleans the block. 910004024*, 910004506* and 910006917* of 097ac22f are the same. `TestOutageAfterReadmissionWithUnreadableBlockNeedsNoOperator` |
| 24491, 21327, 40288*, 42858*, 43987*, 44500* | A resync overwrote a damaged or restored copy without keeping or reporting it | [Fixed](../design/dirty-marks-and-reports.md). `TestBlockHistories` has the histories |
| 24626, 28124 | A sole node whose log writes fail also fails the read of an intact block | The block has an open record, which it cannot close. That failure is class 2, and in 28124 the oracle had missed the end of a pause. But in 24626 a flush had succeeded since a takeover without closing the record, so damage would have been served as a tear. Fixed: the first flush after a start or a connection applies table B to all open records, or fails. `TestFlushClosesRecordsFromBeforeTakeover` |
| 910010418* of 097ac22f | A read fails | Class 2. One node's metadata was restored to before the record of an unanswered write that only its image had, and the other's copy was damaged before the image check had found that. The oracle had forgotten the first fault |

In 10793*, from an earlier run, the simulated operator promotes a node without running the `volume accept-image` that it asks for.

## Outcomes that the oracle accepts, and that could be better

- **Fixed: a read error of the log at a start counted as its loss,** even if it passed. That cost a full comparison, and beside a storage fault of the peer or the witness a forced promotion. It caused 4 of 17 failures in 7,025 seeds.
  The start now retries for 10 s, during which the peer may take over. `TestTransientReadErrorOfLogsAtStartNeedsNoOperator`.
- **A rolled-back node is readmitted although its source cannot read its checksums.** That stays, and is class 2: both nodes have a storage fault. The blocks are reported. If the source then fails, their reads fail until it is back, and only its loss needs `repair --accept-loss`.
  Refusing the readmission would leave no node to serve the other blocks, and one bad sector of a checksum table would keep a whole node excluded. `TestSourceWithUnreadableChecksumsProvesBlocksOnItsReturn`. A second reader, a model, has confirmed the class from that test: the read fails, the block is reported, and the source's return restores it without a command.
- **FUA closed no record in sync.** Fixed: a FUA write is now a write and a flush.
- **A scan reads every `bad` block, holes too,** so a sparse volume that has lost its checksums is read in full.

## The next 90,752 seeds

| Commits | Default | Three storage faults | Beside an outdated replica | The other random tests |
|---|---|---|---|---|
| a9d18a25 to 161fd877 | 13 of 21,376 | 4 of 16,000 | 65 of 10,880 | 3 of 2,048 |
| 02745633 to ce6cd366 | 1 of 15,104 | 2 of 11,136 | 4 of 12,416 | 0 of 1,792 |

Most of the first row's failures were one deadlock, which [a fix](L421-shared-flush-leaves-record-open.md) had added for 13 minutes. Failures with the same message as a traced one were not all traced.
A seed takes 0.21 s of CPU, and its profile is flat: copying has 14%, allocation 16% and JSON 11%. So 200,000 need 12 core-hours, which the shared machine did not have.

`TestRandomFaultsBesideOutdatedReplica` found far more for each seed than the general test: [L420](L420-resync-ends-during-outdating.md), [O423](O423-reports-beside-outdated-replica.md), [L424](L424-readmission-without-volatile-block.md), [L425](L425-stale-state-hides-condition.md) and [L427](L427-hole-hides-missed-write.md).
The last came in the last minutes, so that code needs more seeds. The common cause is a step that assumes that every write reaches both replicas. The general test found [S426](S426-abort-misses-waiting-writes.md) and these:

| What happened | Fix | Test |
|---|---|---|
| A read error of the log's header counted as its loss at once | It is retried like any other | `TestTransientReadErrorOfLogHeadersNeedsNoOperator` |
| A job whose link ended while it listed holes reported a missed write as damage | It checks the link before it plans | `TestInterruptedResyncReportsNoMissedWrite` |
| A failed copy left a payload marked as written, so a clean stop caused a false report | The payload is written again | `TestCleanStopAfterFailedCopyCausesNoReport` |
| A missing image that a full disk kept from being created needed a restart | The node creates it once there is space | `TestImageIsCreatedOnceFullDiskHasSpace` |

The other traced failures were gaps of the oracle, seed 32's false report among them. [The changed tests](../design/test-changes-safety.md) have each proof.

Seed 1121001406 of the outdated replicas exceeded a turn's CPU limit on a loaded machine, and passes alone.

Seeds 1121000840* on ce6cd366 and 1300900103* on 70266fd3 reported a missed write as damage. The source's image was replaced, so the outdated replica did not count as outdated on that link, and its dirty marks explained nothing. They now count by its own condition: `TestMissedWriteIsNotReportedBesideReplacedImage`.
Seeds 21882* and 1109004057* were [gaps of the oracle](../design/test-changes-engine.md).

## The seeds since c31727fc

Half of these 114,432 had three storage faults. The goal of 200,000 on the final code is not met.

| Commits | `TestRandomFaults` | Beside an outdated replica | Backups beside one, and image failures |
|---|---|---|---|
| c31727fc | 1 of 3,072 | 3 of 4,864 | 0 of 1,024 |
| 708367af to 33694b5d | 0 of 7,680 | 3 of 9,472 | 0 of 2,560 |
| b90a6e47 to b13addf4 | 0 of 8,448 | 1 of 11,904 | 0 of 2,816 |
| 0bf61d63 and d98973c0 | 0 of 23,808 | 2 of 30,848 | 2 of 7,936 |

| Failures | Cause |
|---|---|
| 1 | [L510](L510-current-replica-counts-as-outdated.md) |
| 1 | [S512](S512-unsynced-copy-is-no-source.md) |
| 2 | [S514](S514-read-fails-while-image-cannot-sync.md), open |
| 1 | [S515](S515-report-names-the-wrong-node.md), open |
| 7 | [Gaps of the oracle and the operator](../design/test-changes-engine.md) |

No seed found [L511](L511-stale-state-undoes-readmission.md), which lost data. The model did.

On b90a6e47, 840 of the damage matrix's 4,200 cells ran (shards 24 to 29 of 30), and none failed. 733 served every block, 79 failed only blocks without a good copy, and 28 needed an operator, as the matrix permits. An earlier commit had passed 1,161 cells, which may overlap.
