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
