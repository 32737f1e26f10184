# Changes to the tests of replication for format 5

This covers `mirror`, `control`, `storage/format4`, and the simulator's scripted tests in files `a` to `l`.

## Deleted

| Tests | Reason |
|---|---|
| All of `storage/format4` | The code is gone. `storage/replica`, `wal` and `mirror/recovery` have their own |
| `replication`: `legacy_proof_test.go` | No node keeps a CRC32C after its conversion |
| `replication`: `plan_test.go` | Its inputs are gone. **`plan.go` now has no unit test:** the tables have theirs, and the simulator covers the rest |
| `imagecheck`: the case of an applied write | No record explains a mismatch once it is closed |
| `verify`: `TestOfflineCommandLeavesProvisionalReportUnannounced` | No offline command replays payloads |
| `lost_write_switchover_test.go`, `TestFlushFailsAfterEventsWhileOnlyCopyOfWriteIsUnreadable`, and the first test of L16 | A listed node cannot lack an acknowledged write |

## Loosened

| Test | Change |
|---|---|
| `TestFlushedWriteIsKeptAfterRollbackOfBothLogs`, formerly `TestFlushOutlivesRollbackOfBothFirstLogFiles` | The write is reported and quarantined, and no longer served. A pair writes one log file on each node, so this history equals a power loss before the write, with damage |
| L14, unflushed | It requires no report: under an open record, a dropped write equals an interrupted one |
| `TestExcludedPeerReplacesLostChecksumsOfUnwrittenBlocks` | It no longer truncates the image too. That history needs a command, and has a test of its own |
| `TestSecondaryTakesOverFromPrimaryThatCannotCatchUp` | The takeover follows the block's first read, and no longer the restart. Until then the pair is in sync, with an open record and a report |
| `TestWriteInFlightAtUndoneExclusionMayBeTorn` | The test tells the oracle that the damage may pass as a tear. It delays only the image's writes |
| `TestSoleNodeKeepsWritesAfterLossOfMetadataAndWitness` | Small volumes, half the seeds, and a random role instead of both. It took over 200 s |

## Ported

| Test | Change |
|---|---|
| `wire`: `TestCopiesKeepEachField`, formerly `TestCopiesKeepRejectedWrite` | The new fields |
| `pair`: `TestAbandonedSyncDoesNotFinishLaterExclusion` | It appends an entry, since an empty log needs no sync |
| `catalog`: the fixtures | The new `Volume` interface |
| `TestInterruptedAdoptionKeepsOriginsContent` | It accepts the secondary's image |
| The adoptions | They skip the read of the image's header, which preceded the read at which they inject a fault |
| `TestSoleNodeThatLostCatalogAndVolumeMetadataServesOnlyWhenForced` | It zeroes the checkpoint files |
| `TestOlderCopyNeverReplacesUnreadableCopyOfSyncedWrite` | It replaces the image to get the older copy |
| `TestStaleLogOfBusySoleNodeIsNoticed`, `TestFullSoleNodeDiscardsWrite`, `TestFullSoleNodeDiscardsPartOfWrite` | Renamed for the new log |
| `attachments`: `TestVMBehindAProxyIsFencedOnARestoredAndPromotedNode` | The backup follows the clean stop |

New are `close_order_test.go`, `restored_resync_test.go`, `readmission_read_test.go` and `publication_test.go`.

## Fault points

`recipient-without-fua` is gone with its rule: every write is durable, and a FUA write that has handed over its last block waits for the witness itself.
`read-uncompared-block`, `ignore-peer-differences` and `skip-peer-sync` have new tests, since their old ones no longer depend on those rules.
`TestCloneAndConnectedOriginalNeverServeTogether` pauses at a random step of the writes, which now have more steps.
