# Review of format 5

A model that wrote none of the code reviewed [the engine](format-5.md), the changed tests, and the rows that left the known issues without a fix. No person has checked these verdicts.

## The engine

It read `wal`, `volumestate`, `replica`, `recovery`, most of `convert`, `replication` without its transport, and the start, connection, resync and publication code of `pair`, against the rules of the recovery model.
It did not read the checksum table, the converter's parsers or the catalog's merge.

| Finding | Faults that it needs | Evidence | Result |
|---|---|---|---|
| A comparison closed a record on the secondary before an earlier one that overlapped it. The earlier checksum then replaced the later one, and the block failed its reads after a failover | None but the failover | `TestSecondaryClosesOverlappingWritesInOrder`, 8 of 8 seeds | Fixed |
| A replica that awaited a full comparison was never taken for rolled back, although its dirty set shrinks. It was listed without a flushed write | One restore to the middle of a first copy | `TestTargetOfFirstCopyIsRestoredToEarlierPartOfIt`, 7 of 8 | Fixed |
| A resync settled an open record without a dirty mark or a new peer position. The target was listed with the old block, after the source had served the new one | One restore to just before that copy | `TestTargetIsRestoredToBeforeSettlementOfOpenRecord`, 6 of 8 | Fixed |
| Service alone raised the position above the one that exposed a restore. The pair was in sync with two different copies, each of which matched its checksum | A restore of a resync's source, and two starts | `TestRestoredSourceRestartsTwiceBeforeItsTargetReturns`, 8 of 8 | Fixed, with a stored field |
| The secondary closed a write that had failed on a full sole node, and that node then failed the block's reads ([S162](../bugs/S162-read-fails-before-readmission.md)) | A full disk just before a readmission | `TestReadSucceedsAfterFailedWritesBeforeReadmission`, 8 of 8 | Fixed |
| The converter left two listed nodes with different copies of an unacknowledged write | A clean stop of both, without an exclusion | Reading. `test/upgrade/both_listed_test.go` then showed it | Refused |
| A guest's write left its block in the secondary's dirty set. A change of condition could deadlock on a full ring. The creation of an image blocked all checkpoints | | Reading | Fixed |

The first needs two blocks, and the next three an instant within a resync. The recovery model has one block, and the simulator's random faults had reached none of them.
Three come from one departure from the design: a peer is checked by one position for each volume, and not by its log position with the run's ID. **Any new code that raises a position, or ends a record without a dirty mark, needs the same check.**

Reading found no defect in the log's handling of failed, torn and stale batches, in the state's chain, or in growth and deletion. That is no proof: at the same time, the tests found a defect in the loading of the state, and a rejoin that served old data. This review had missed both.
The fixes added the stored fields `OwnSeriesStart` and `HasForeignContent`. The review read them, and did not run the model.

## Changed tests

The review compared the simulator's oracle and tests, `test/history`, the campaign's checks, and the tests of recovery, verify, volumes, upgrades and formats with those of 0.4.0, and with the lists `test-changes-*.md`.
Of the unit tests that went with the packages of format 4, it read only the names of those that a bug's file cites as its only test. It did not compare the unit tests of `membership`, and only sampled those of `catalog`.

The oracle and `test/history` are stricter on acknowledged writes. These histories had been dropped, although their faults can still occur:

| History | Now |
|---|---|
| [S162](../bugs/S162-read-fails-before-readmission.md) | Restored. It failed: see above |
| [S34](../bugs/S34-crash-congests-checksum-cache.md), whose fix had no test left | Restored, with the same bounds. One test fails without the fix |
| The truncation in `TestExcludedPeerReplacesLostChecksumsOfUnwrittenBlocks`, with which that test fails | `TestSoleNodeWithTruncatedImageAndNoChecksumsNeedsOneCommand`. Reads fail until `repair --accept-loss`, where 0.4.0 took the peer's checksums |
| [L210](../bugs/L210-promotion-after-interrupted-resync.md) | `TestCopyThatPowerLossInterruptsNeedsOneCommandAfterPromotion`. The blocks whose copies were in flight need `repair --accept-loss`, where 0.4.0 served them |

These checks of the data are looser than in 0.4.0. Each follows from an assumption below, and is accepted:

| Test | Outcome | Assumption |
|---|---|---|
| `TestUnexplainedBytesAreKeptOrCountedAsRefused` | With a full quarantine, later writes under restored metadata are lost | L55 |
| `TestFlushedWriteIsKeptAfterRollbackOfBothLogs` | A flushed write is overwritten, kept and reported. A second file of the log used to expose that | K08 |
| The history "A survivor's damage passes as a tear" | Damaged bytes are served as `unverified`, where the excluded peer's copy was used. The survivor knows that its own write has completed, so a close entry for that alone would narrow this | K11 |
| The history "A promoted node's lost write passes as an interrupted one" | A disk has dropped an acknowledged write whose record is open, and the previous content is served without a report | K11 |
| `TestDiskWithRecordedIdentityNeedsNoOperatorAfterReboot` | A clone's bytes are overwritten | L56 |

The oracle later gained excuses, each within class 2 or 3: a FUA write closes no record in sync, damage under an open write needs no report if its node was stopped or restored, an unreadable log counts as lost,
a promoted stale copy may be reported as `unverified`, and an excluded copy proves nothing once the listed node has lost its dirty set.
The fault points `serve-with-untrusted-catalog`, `stop-overtakes-witness-checkpoint`, `skip-sync-before-exclusion` and `recipient-without-fua`, and the campaign's planted `skip-image-check`, were removed. The review did not check that other tests guard their rules.

Three weaknesses stay. The new outcomes of the block histories were generated by the product, so only the oracle vouches for them. Scenarios without the oracle accept a report of `unverified` if either node has torn the block.
`requireFirstBlock` accepts the loss whenever a read fails, so it checks the data, but not whether the command was needed.

## Rows that left the known issues

An assumption needs two histories that leave the same state everywhere, and need different answers. A row may be reclassified only if it neither loses data nor answers wrongly.

| Row | Verdict | Reason |
|---|---|---|
| L56 | Assumption | After a reboot, a clone with the image's identity equals a restored image, which must be repaired without an operator |
| K13 | Assumption | A write over damage and one over intact bytes leave the same disks |
| L91 | Assumption | A write to a device during its adoption, before the block's first read, equals one before the command. 0.4.0 already assumed that only twindisk writes to the images |
| L65 | Assumption | Clones of which one keeps its hardware ID and address equal a power loss with one replaced server |
| K08 | Assumption | A restore of every listed node equals a power loss if the witness was restored too, or has learned nothing since: a sole node's since its last flush, or a pair's within about 2 s |
| K11 | Assumption | Under an open record, damage to every listed copy equals an interrupted write. A flush now closes the record |
| L55, S100 | Assumption, a case of K08's | If the metadata and the witness are restored without the image, its later writes equal damage on one node, which must be repaired without an operator. Keeping them without a bound made that repair wait. **This loses what 0.4.0 kept,** once the quarantine is full |
| K15, K12, K16 | Reclassified | Reads fail or the node waits, nothing is overwritten, and a test runs the command and checks the data |
| L76, L109, S140, S178 | Closed by the design | Their mechanisms are gone. The case of S140 with a storage fault on each node is class 2, and its test runs the command |
| L194 | Reclassified | No read returns the old bytes, and the peer keeps the data. No sample can find every partial rollback |
| S123, K17 | Reclassified | They cost time only |
| L220 | Reclassified | The image is kept, and `volume adopt` serves it |
| [L66](../bugs/L66-rollback-under-running-daemon.md) | **Rejected** | 0.4.0 noticed this rollback, and `status --check` now passes. It has a row and an expected failure again |
| [K21](../bugs/K21-access-control-gaps.md) | **Rejected** | Domains that share libvirt's user still reach each other's volumes. That is a leak under the default settings, and no pair of equal histories. It has a row and an expected failure again |
| Two promotions with an emptied witness between them | Safe, with a new row, [S203](../bugs/S203-earlier-promotion-stops-pair.md) | The simulator confirms that the serving node becomes `diverged`. No data is lost, and one command ends it, but `status` names the wrong one |
