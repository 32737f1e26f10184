# Tests changed after failures in CI

| Test | Change | Reason |
|---|---|---|
| `TestBlockThatGuestHasReadAfterOutageSurvivesFailover` | It waits for the image check before the primary loses power | It damages a closed block of the secondary. Format 4 compared the block's marked region before the pair was in sync; format 5 leaves it to the image check, and the guarantees say that losing the other node before then fails the read. The test raced with that check, and lost once |
| `TestRestoreOfSoleNodeLosesNoFlushThatPrecededItsNextLeaseRenewal` | It opens the disk before it cuts the witness off | A sole node grants a token only once the witness holds its log position. The writes, the refused flush and the checks are the same |
| `TestInterruptedConversionEndsWithoutLegacySums` | It waits for the image checks before each damage | The first damage starts an image check, which found and repaired the second before `verify run` did, in 2 of 53 runs. The first guess, a kill between a repair and its report, was wrong: a pause of 2 s there changed nothing |
| `TestRestartOfPrimaryOnSlowDiskCausesNoFailover` | It waits until every guest has written after the restart | It requires a write of each of 12 guests, but let them run for only about a second, at 120 writes/s in all and unevenly. One had none in a run on a busy machine |
| `TestInjectionsUnderLoad` | It reads and damages the images without waiting for write-back, as before the payload path | Under its steady load each access waited for up to 10 s, and the test did not end |
| `S91-save-during-boot.py` | It expects the save to fail, and no longer the restore | The bug is still open, and shows one step earlier |

`TestClientsThatNeverReadLeaveOtherVolumesAlone` failed through the product, and is unchanged. The release of a token cancelled the connection's context, so a stalled client was disconnected without a warning. The first guess, the fallback from AIO to threads, was wrong.

`TestLatencyCountsFromTheScheduledTime` now runs for 10 s instead of 3, with the same checks. It failed once on a busy machine, probably because the stall outlasted the run: the load generator leaves a stall out of its longest one if that ends after the run. That gap is open.
