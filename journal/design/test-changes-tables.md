# Changes to the simulator's tests and the models for format 5

An acknowledged write is now durable in the image of every listed node, and a sole node logs no payloads. This lists each test that changed with the oracle.

## The oracle and the harness

The oracle was rewritten from the promises, and has about 950 lines instead of 1,750. [Testing](../../test/README.md#the-oracle) lists its rules.

| Change | Direction |
|---|---|
| A power loss may lose no acknowledged write. The excuses for payloads, replays, marked regions and failed syncs are gone | Stricter |
| The log wraps in most runs, one image may stall, and one run in ten has 40 volumes | Stricter |
| The witness need not expose a restore of both listed nodes | Looser: class 3 |
| A read of an open block may fail for 2 s of a node's running time after one of its writes has failed, since its log may be unusable | Looser |
| The excluded peer's copy of a block that it may have missed needs no report when it is overwritten | Looser |
| Nor does a copy that was restored, or damaged on a stopped node, while its write was open | Looser |
| A read error of the log at a start in sync counts as the loss of that log, even if it passes | Withdrawn. An independent reader showed that it could excuse a lost flushed write beside a restored peer |
| A block may stay unreadable although the excluded node's copy is intact, if no listed node has kept its metadata | Looser: class 2 |
| A FUA write in sync stays open until a flush, as designed. The first version of this oracle closed it | Looser |
| A restored block that a sole node has reported may await its repair after the images are checked | Looser |
| After a forced promotion, a block that the promoted node may have missed may be reported as `unverified` | Looser |
| A verify need not cover a block that has no intact copy | Looser |
| The operator no longer overwrites blocks that stall a resync | Stricter |
| A checked run's volumes have 132 MiB, not 6 GiB, with the second busy area at 128 MiB. Tests that lose a whole table use 128 MiB and 4 seeds | Smaller: a comparison reads every `bad` block, holes too, which took minutes for each seed |
| `listSpacedBlocks` and `TestL09…` space as many blocks 50 and 70 apart, not 200 and 300 | They must fit those volumes |

## Deleted, since the fault can no longer occur

| Tests | Fault |
|---|---|
| The files `payloads`, `payload_rules`, `replay_evidence`, `replay_restart`, `unlisted_payloads`, `unnamed_image`, `adopted_copy`, `diverged_conflict`, `diverged_payloads`, `flushed_payloads`, `restored_payloads`, `retained_conflict` and `retained_flush`, and `TestPeerTakesOverFromFullSoleNode` | A write that only a log holds, and its replay. Six of their histories still apply, and are in `sole_restore_test.go` |
| `oracle_self_logged_write`, `oracle_self_payload_loss`, `oracle_self_write_back`, `oracle_unreleased_payloads` | The same, in the oracle's own tests |
| `readmission_read_test.go` | None. It was deleted by mistake, and is back: a review found that its fault can occur without payloads, and that it failed |
| `era_test.go` | The end of an era. Positions have none |
| `rejection_fallback`, `lost_write_switchover`, `TestSurvivorOfOutageWaitsForUnreadableCopy`, `TestFlushWaitsUntilLostWriteIsOnBothDisks`, `TestFlushFailsAfterEventsWhileOnlyCopyOfWriteIsUnreadable`, `TestL16WriteThatOneNodeHoldsSurvivesFailedSyncAndTwoCrashes`, `TestRejectionForSeveralUnsharedWritesOverwritesNeitherCopy`, `TestFallbackReplacesOlderCopyAfterUnsharedWrite`, and the cases of `unlisted_write_failover` that lose the write | A power loss or a failed sync that drops an acknowledged write |
| The cases `newer-state` and `.log.mirror` | A volume's own log and state files |
| 18 block histories, from "Nor is a version that the node's own log names" to "A write that a failed sync may have dropped is compared after a promotion" | Each needs a failed sync of an image, or a power loss that drops or tears an acknowledged write |
| The Spin models `recovery` and `payload` | They describe format 4. `spec/recoverymodel` replaces them |

## Changed

| Test | Change | Direction |
|---|---|---|
| `TestPromotionReportsBlocksWhoseChecksumsAreLost`, now `TestPromotionServesNoBlockWhoseChecksumIsLost`; `promotion_without_record`; `TestBadSectorIsUnreadableDuringResyncOfTruncatedImage` | Reads fail. The test runs `repair --accept-loss` and checks the data | Less available: class 2 |
| `TestRackOutageWithOneDamagedLogFile` | May need an operator | Less available: class 2 |
| `TestRolledBackSecondarySupplies…` | A read may fail during the resync, with `no-good-copy` | Less available: class 2 |
| `TestFlushFailsWhileOnlyCopyOfWriteIsUnreadable`, now `TestBlockWhoseOnlyCopyIsUnreadableIsResolved` | A flush has no image to sync, so it succeeds. The data is checked as before | Another outcome |
| `TestIsolatedPrimaryWritesNothing`, now `TestWriteOfIsolatedPrimaryLeavesNoDivergence` | The unacknowledged write may reach the local image, under an open record. The copies must be equal afterwards | Looser |
| `TestWriteSurvivesReadErrorOfItsOnlyCopy` | Allows a report of `checksum-mismatch` | Looser |
| `TestExcludedPeerExposesSoleNode…` | Uses the local degraded flush, since the witness would otherwise expose the restore first | The same |
| `needless_refusal`, `unanswered_write`, `unrecorded_write` | They showed open bugs, and now require the read to succeed | Stricter |
| `full_sole_discard`, `full_sole_partial_discard`, `failing_survivor`, `flush_redundancy`, `outage_log_damage`, `unwritten_volume`, `metadata`, `resolved_by_write`, `TestStaleLogOfBusySoleNodeIsNoticed` | They name the one log and its mirror, and records instead of marks | The same |
| `TestLookupDoesNotWaitForSyncsOfWriteBack` in `checksum`, now `TestLookupAtEachStepOfWriteBack` | A write-back no longer syncs an image first | The same |

## Block histories

36 histories have another outcome, and some another title. The outcomes were generated by the product, and the oracle accepts each. Later fixes changed two again: one has a report fewer, and one keeps a damaged copy.

| Kind | Count | Direction |
|---|---|---|
| The same reads, with other reports, or with fewer or more copies in the quarantine | 22 | Mostly fewer: a dirty or torn block is copied without a report, and a `bad` block is reported once |
| Both nodes have lost the checksum. Reads fail until `repair --accept-loss`, where equal copies were served as `unverified` | 4 | Safer, less available |
| An open record was abandoned while the only listed copy was unreadable. Reads fail, where an older version or a tear was served | 3 | Less available |
| Reads succeed where they failed | 5 | More available |
| Both copies are damaged under an open record. The other node's copy is served as `unverified` | 1 | The same |
| A sole node's copy is damaged under an open record, and passes as a tear, although the excluded peer has the write | 1 | Worse: an excluded node is never a source. It is reported as `unverified` |

## Running the tests in parallel failed

The package takes 1,600 s of CPU time, and 620 s on 16 busy cores, since its tests run one after another. With `t.Parallel` and one limit for all runs, it had not ended after 300 s,
and many seeds failed the limit for a turn's CPU time. The likely cause is the collector: pooled objects keep earlier runs alive unless every run pauses for two collections. Separate processes do not have that problem.
