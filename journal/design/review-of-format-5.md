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
| The secondary closed a write that had failed on a full sole node, and that node then failed the block's reads ([S162](../bugs/S162-read-fails-before-readmission.md)) | A full disk just before a readmission | `TestReadSucceedsAfterFailedWritesBeforeReadmission`, 8 of 8 | Open |
| A guest's write left its block in the secondary's dirty set. A change of condition could deadlock on a full ring. The creation of an image blocked all checkpoints | | Reading | Fixed |

The first needs two blocks, and the next three an instant within a resync. The recovery model has one block, and the simulator's random faults had reached none of them.
Three come from one departure from the design: a peer is checked by one position for each volume, and not by its log position with the run's ID. **Any new code that raises a position, or ends a record without a dirty mark, needs the same check.**

Reading found no defect in the log's handling of failed, torn and stale batches, in the state's chain, or in growth and deletion. That is no proof: the simulator found a defect in the loading of the state at the same time.

## Changed tests

The histories of S162 and of a sole node with a truncated image and no checksums had been dropped, although their faults can still occur. The latter now needs one command, and is `TestSoleNodeWithTruncatedImageAndNoChecksumsNeedsOneCommand`.

## Rows that left the known issues

An assumption needs two histories that leave the same state everywhere, and need different answers. A row may be reclassified only if it neither loses data nor answers wrongly.

| Row | Verdict | Reason |
|---|---|---|
| L56 | Assumption | After a reboot, a clone with the image's identity equals a restored image, which must be repaired without an operator |
| K13 | Assumption | A write over damage and one over intact bytes leave the same disks |
| L91 | Assumption | A write to a device during its adoption, before the block's first read, equals one before the command. 0.4.0 already assumed that only twindisk writes to the images |
| L65 | Assumption | Clones of which one keeps its hardware ID and address equal a power loss with one replaced server |
| K08 | Assumption | A restore of every listed node and of the witness to one instant equals a power loss. So does that of a sole node to an instant since its last flush |
| K11 | Assumption | Under an open record, damage to every listed copy equals a tear. A flush now closes the record |
| L55, S100 | Assumption, a case of K08's | If the metadata and the witness are restored without the image, its later writes equal damage on one node, which must be repaired without an operator. Keeping them without a bound made that repair wait. **This loses what 0.4.0 kept,** once the quarantine is full |
| K15, K12, K16 | Reclassified | Reads fail or the node waits, nothing is overwritten, and a test runs the command and checks the data |
| L194 | Reclassified | No read returns the old bytes, and the peer keeps the data. No sample can find every partial rollback |
| S123, K17 | Reclassified | They cost time only |
| L220 | Reclassified | The image is kept, and `volume adopt` serves it |
| [L66](../bugs/L66-rollback-under-running-daemon.md) | **Rejected** | 0.4.0 noticed this rollback, and `status --check` now passes. It has a row and an expected failure again |
| [K21](../bugs/K21-access-control-gaps.md) | **Rejected** | Domains that share libvirt's user still reach each other's volumes. That is a leak under the default settings, and no pair of equal histories. It has a row and an expected failure again |
| Two promotions with an emptied witness between them | Safe, with a new row, [S203](../bugs/S203-earlier-promotion-stops-pair.md) | The simulator confirms that the serving node becomes `diverged`. No data is lost, and one command ends it, but `status` names the wrong one |
