# Test changes for the payload path

A node's copy is now its image with its log replayed, and a small write reaches the image about 50 ms after its acknowledgement.

## The simulator's oracle

| Change | Reason |
|---|---|
| Rule 1 accepts a write in the image or in a durable batch. `log_reader_test.go` reads the batches without the product's code | The promise |
| A promotion, an accepted loss and the operator's choice use the replayed copy | That is what the node serves |
| An unreleased payload explains an overwrite of damage, as an open record does. A torn write-back is no torn copy, which is stricter | A replay never looks at the image |
| A read error of the log allows `checksum-mismatch` for that node's blocks with a payload | Its image does lack those writes |
| Rule 7 accepts a replaced image whose log has the block's newest write | Seed 31 of `TestRandomFaultsWithRepeatedContent` ended 48 ms after a logged write, before its write-back |
| `requireIdentical` waits up to 100 ms for the write-back | The promise for an idle pair |
| A FUA write closes its record, which is stricter. Two more changes are in [L271](../bugs/L271-restores-of-both-nodes-overwrite-last-copy.md) | |

## Scripted tests

| Test | Change | Reason |
|---|---|---|
| `TestBlockHistories` | The earlier histories keep their outcomes on the base path, and also run with payloads under the oracle alone | They stage torn and open image writes, which large writes still have |
| "A node that has missed a write does not confirm a copy that has lost it" | Node a now reads before its peer returns | Whether it did was a race, which failed 4 of 12 seeds before this change too. The read must still fail |
| `TestOlderCopyNeverReplacesUnreadableCopyOfSyncedWrite`, `TestSplitWriteFailsIfBothNodesLoseOnePart`, `TestWriteInFlightAtUndoneExclusionMayBeTorn`, `TestBadSectorIsUnreadableDuringResyncOfTruncatedImage`, `TestNodeDoesNotServeBlockWhoseLostWriteOnlyItsOwnLogLists`, `TestWriteSurvivesReadErrorBesideRolledBackLog` | `useBasePath` | With a payload the write is not lost, so the read that they expect to fail returns it |
| `TestVerifyFindsDamageThatOnlyOneCheckShows`, `TestDamageAfterBothLosePower`, `loseWriteBesideReadError`, `TestDamageOnBothNodesUnderUnflushedWriteIsNotServedAfterOutage` | They wait for the write-back before they read or damage the image | It would erase the damage |
| `pairtest`'s `WriteVolume`, `ReadImage`, `WriteImage` and `RequireIdentical`, three image checks in `test/e2e`, the demo | The same | The same |
| The campaign | It runs `volume complete` before it checks a killed node's images, and half of the time undoes that, so that the next start must replay. After a clean stop it checks the images as they are | The promise |
| `wal.TestReadPayload` | Deleted with its function | A start keeps the unreleased payloads from its one pass over the log |
| "only a payload has it" in `recovery`'s table, the model's rule `PayloadIsCopy` | Replaced by the rules `PayloadOutlastsRecord` and `ReleaseBeforeWrite` | Table B no longer knows payloads: readers see them |
| The model's rule `ResyncEndsRecords` | The step stays, but can no longer be omitted in a search | Its counterexample was a payload that the comparison did not see. Up to 2 writes or 3 faults there is no other |
| `TestBlockIsReadAgainAfterOneSlowFailure` | It takes the report from the announced ones, and not from the verify run's result | The image check that the mismatch starts repaired the block first in 2 of 8 seeds |

## When to log a payload

| Test | Change | Why |
|---|---|---|
| `TestLoggedWriteNeedsOneDiskOperation` | It waits for the setup's checkpoint and close entry before it counts. The check is the same | Zeroing the state files moved those operations into the counted time |
| `TestFlushNeedsDisksOnlyAfterUnloggedWrite` | Two further cases | A later record now makes a close entry durable |
| `wal`: `TestResetErasesLog`, `TestInterruptedResetKeepsGapVisible`, `TestInterruptedCheckpoint`, `TestInvalidArguments`, `TestFullRingWaitsForCheckpoint` | They tell a finished reset or checkpoint by the log's entries and start, and room by `HasRoom` | The header's further state, the lower bound of `Reset` and `WaitForRoom` had no caller, and are deleted |
| `store`: `write_cache_test.go` is deleted, and two tests in `syncer_test.go` use `IsDurable` | The store no longer detects a write-through device, and `PrecedesSync` is gone | Guests' writes ask for durability themselves, and write-back was as fast without |

## Later changes to the simulator's oracle and operator

Each seed failed on the named commit, was traced, and passes there with only this change. A star means three storage faults. The test is `TestRandomFaultsBesideOutdatedReplica` unless a row names another.

| Seed | What the product did | Why that is right | Change |
|---|---|---|---|
| 2000037034* of c31727fc | After `repair --accept-loss` of an outdated replica whose copy was unreadable, it served the version that this replica's checksum names, from the restored peer | The operator has accepted that replica's state | If the accepted copy has a storage fault, any earlier version is allowed |
| 2000018112* of c31727fc, and 2000044122 of `TestRandomFaults` | It accepted a tear, and reported `unverified` | Both nodes' metadata had been restored unnoticed, so no checksum proved either copy. The oracle forgot that once the pair was in sync | A lost block's copy stays unproven for rule 3 until an image check or a write |
| 2000007106* of c31727fc | `promote --force` asked for `volume accept-image` | The restored metadata names other images | The operator follows that advice, as it did at a start |
| 21882* of `TestRandomBackups`, e98937b1 | A read failed while `repair --accept-loss` was running | A failed write had changed the image and not the table, and the command had not reached the block | Such a read may fail until the command returns, and no longer |
| 1109004057* of `TestRandomFaults`, ce6cd366 | It acknowledged a write whose payload followed a flipped bit in its log | A running node does not read its log | The oracle's reader continues where that process appends |
| 2000148116* of 9985f8dc | Both nodes counted as rolled back, and the pair waited for an operator | One node was restored. The other, restored earlier, then got one state file from the history that this had undone. That has the higher generation, so its twin does not count | Such a file counts as lost metadata |
| 2000276040* of b90a6e47 | It reported a `read-error` of a block without a good copy | That node's image was removed, and a full disk kept it from being created. The oracle saw no failed read, since there was no file | A removed image beside a disk error explains that cause |
| 2000436058* of 0bf61d63 | It repaired a block, and reported `checksum-mismatch` | A misdirected write had damaged that copy. In the same disk operation the oracle observed another outdated replica, and so updated the copy's content before the comparison that records damage | That comparison comes first, which excuses nothing. `TestOracleRecordsMisdirectedWriteDuringOutdatedChange` |

Three of `TestBlockHistories`' outcomes listed a sole node's block twice, as `no-good-copy` with and without its node. The product now keeps one report, and they expect that.

**Second reader,** a model that wrote none of this: these six changes and the three outcomes are confirmed, from their differences. The seeds were not run again. Each excuse needs two storage faults or an operator's acceptance.
The first is wider than its proof: it allows every earlier version, and the seed shows only the one that the checksum names. It allows no invented data, and applies only to a damaged block after `--accept-loss`.
The row of seed 2000276040 is confirmed too. It excuses only the cause of a report, on a node with two storage faults. The row of seed 2000436058 has had no second reader.

A second reader confirmed the order in `observeOperation` (seed 2000436058): it adds no exemption.
