# S270: failing seeds of the random simulation

**Found by** `TestRandomFaults` on a0f6aecc. **State:** open. No seed returns wrong data or loses a write.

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
- **A rolled-back node is readmitted although its source cannot read its checksums.** If the source then fails, those blocks stay unreadable until `repair --accept-loss`, although both copies are intact. `TestReadFailsWithUnreadableChecksumsBesideRestoredPeer` has that history.
  Refusing the readmission was not built: one bad sector of a checksum table would then keep the whole node excluded.
- **FUA closed no record in sync.** Fixed: a FUA write is now a write and a flush.
- **A scan reads every `bad` block, holes too,** so a sparse volume that has lost its checksums is read in full.

**Not diagnosed.** On 37f0f296, seed 32 of `TestRandomFaultsWithDamagedChecksumFiles` reports a repaired `checksum-mismatch` for a block that the oracle holds to be torn under an open write (`-trace-block vm00:3007`). No read is wrong. On 0335395f the seed passes, perhaps only because it has another history.
