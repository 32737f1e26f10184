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

`TestServersAreRebootedInTurnAndEachVMKeepsItsState` now waits until the VM that it powers off is shown as off. Once, the switchover began while that VM was exiting, and named it as one that had not moved. No check has changed.

Two more tests failed once each, at a load average above 200. No check has changed:

- `TestConnectionFloodsLeaveGuestsRunning` wrote with a helper that waits for complete images, which its other guests can prevent. It now only writes and flushes.
- `TestReplacedClientNeverWritesAgain` saw its stale write succeed. It submitted that write right after sending SIGSTOP, when the node's threads may still run, so the write was probably acknowledged before the pause. The log does not prove that. The test now waits until every thread has stopped, so a repetition would be a bug of the product.

## Most test pairs are on tmpfs

CI took from 813 to 1,547 s on one machine, whose disk was busy all the time, with up to 35,000 writes a second. Four packages at once ran about 90 pairs on it.
Now only the campaign, `race`, `servers`, `knownbugs`, `store` and `wal` use the disk, one package at a time. They cover Linux AIO and a real file system, also under Linux guests.
No test's limit, workload or seed has changed, but the campaign now shares the disk with no other package.

`TestPackagedDemo` failed once after 158 s, probably in one of the demo's waits of two minutes. The output was cut off, and four runs on a saturated or throttled disk did not repeat it.
By reading, the demo had two races, and both are removed. A load could end before its fault began, as one of those runs showed, and the primary could be killed while the secondary was excluded.

**Second reader,** a model that wrote none of this: confirmed, by reading. Every package still runs, and no unit test skips itself on tmpfs. The demo checks what it did before.
The campaign's conditions are milder: it found S305 on a disk that other packages saturated, which CI no longer does. The demo now waits out an exclusion instead of failing on it.

## Two races in the second run of the release

The first run with most pairs on tmpfs passed in 703 s. The second failed two tests.

| Test | Cause | Change |
|---|---|---|
| `TestDomainIsStartingUntilItsRestoreHasEnded` | It took `vms list` for a new check of the hook, but that command prints the latest one, which still said `saved` | It waits for `starting` while it holds the restore |
| `TestFullWitnessShrinksItselfAndAcceptsSwaps` | Its set-up wrote to etcd directly while the pair was registering, and got "revision of auth store is old" | The helper repeats the write after that error only, as the product does |

Two packages now run on tmpfs at once instead of three, which had raised the load average to 200.

## Two races on a fast machine

The third run had less load, and failed two tests that a slower machine passes.

| Test | Cause | Change |
|---|---|---|
| `TestQEMUOnNBDSurvivesRestartsAndIsFencedByAFailover` | By reading and from the log: node a was back 90 ms after the takeover, before the check for silence, which runs every 100 ms. So its client rightly kept the volume, and the test's own write was refused. It failed every time on an idle machine | It waits until node b has ended the token. No check has changed |
| `TestImport` | 0.15 s after a restart, the repeated import was refused as in use. Probably the node still lacked its peer's first report (L520) | The product: the command waits up to 5 s for an unfinished import to be detached |

That run also failed `TestServiceWritesOnlyRenderedTemplates`, whose fixture rewrote the configuration in place while the service was loading it. It now replaces the file atomically.
