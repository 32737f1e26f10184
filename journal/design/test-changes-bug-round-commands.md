# Tests changed with `volume complete`

Both follow from [L741](../bugs/L741-complete-accepts-outdated-image.md): the command now fails if the images may lack writes that the peer has acknowledged. Each checks the same bytes as before.

| Test | Before | Now |
|---|---|---|
| `TestCompletionAfterCrashNeedsNoWitness`, now `TestReplayAfterCrashNeedsNoWitness` | Without the witness, the command writes the payload and succeeds | It writes the payload and fails with the advice `--force`, and then succeeds with that |
| The campaign's `checkCompletedImages` | The command succeeds on a node that was killed in sync | It may also fail with exactly the error that the log is replayed and the node excluded. A stopped sole node must still succeed |

Since [L1000](../bugs/L1000-old-data-directory-retires-shared-log.md), a stop before table A stores no state, so `TestCleanStopBeforeReplayCausesNoReport` passes even with the fault point `clean-stop-with-incomplete-image`.
That test stays. The fault point now names the new `TestCleanStopAfterFailedWriteBackCausesNoReport`.

A second model found two changes looser than they had to be, and both now follow its remedy. The campaign allows that error for one node at most, and only as the last line.
The simulator lets a rejoin complete a kept image from its log, but not with a payload that is older than the image's valid block.

Since S652 an exclusion causes a checkpoint. In 14 of 200 seeds of `TestPromotionServesNoBlockWhoseChecksumIsLost` that followed the test's write, so the checksum was not lost, and the block was rightly served.
The test now writes a second later. Its assertions are unchanged.
