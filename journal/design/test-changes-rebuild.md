# Tests changed with the resync's rates and the faults of one volume

| Test | Change | Reason |
|---|---|---|
| The oracle: `restart` | It observes the hosts before a paused process resumes | Its contract. The excuse for a node whose log has just failed expired during the pause |
| The oracle: `noteUnrecordedWrites` | An unanswered write whose record a restore has removed counts as damage while the images are unchecked | No checksum proves those bytes. An independent reader confirmed both changes |
| `TestScanWithoutDeadlineAddsLessLatency` | Replaced by `TestUrgentScanTakesMostOfFastDisk`: at most 1.5 times the p99 instead of 1.33, and half of the disk instead of 40% | A resync no longer has stricter limits than verify |
| `TestScanThatSlowsGuestsKeepsOnlyItsMinimum` | It checks the 20 MB/s of other scans. `TestUrgentScanKeepsMinRateWhileThatChanges` checks a resync's | The fixed 80 MB/s is gone |
| `TestCancelledAdoptionOverwritesNothingFurther` | The image is twice as large | In one seed the faster copy ended before the cancellation was polled |
| The oracle and the check of acknowledgements | A replica that its node names as outdated counts as unlisted for its volume, and the other as listed. An outdated replica needs an injected fault. "In sync" requires that none is outdated. The operator accepts an offline volume as `status` advises | One failed image no longer excludes its node |
| `TestOneBadDiskIsExcluded` | Its cases with a full disk and with failing syncs of images are now in `TestFailedImageDegradesOnlyItsVolume` | The same |
| `TestFailedWriteStaysDirtyAfterSwitchover`, `TestSecondaryRemembersFailedWriteBeforeRejoin`, `TestReadSucceedsAfterFailedWritesBeforeReadmission` | The write must succeed instead of failing. The copies must still end up equal | The peer's image takes it |
| `TestSecondaryTakesOverFromPrimaryThatCannotCatchUp`, now `TestPrimaryThatCannotCatchUpServesPeersCopy`; `TestPeerTakesOverFromSurvivorWhoseImageFailsEverySync`; `TestFullDiskIsSourceRatherThanFailedOne`; `TestDiskFillsUp`; `TestStatusNamesFullDisk`; `TestVerifyRunReportsOfflineVolume`; `test/volumes/offline_test.go`; `TestSecondaryKeepsMetadataOfLateImage`; `TestPrimaryServesItsOtherVolumesIfOneImageCannotBeOpened` | They wait for an outdated replica instead of an exclusion, a takeover or an offline volume. The checks of the data are unchanged or added to | The same |
| `TestSplitWriteFailsIfBothNodesLoseOnePart` | The write may succeed if a read of the erased block fails | That part was durable, so its loss is damage on both nodes. The write failed only because a failed sync deposed the primary |
| `TestDamageAfterBothLosePower` | It waits up to 1 s for the report to be marked as repaired | `verify run` can end while the image check still reads its repair back |
| `TestFailedWriteBackKeepsPayloadAndIsRetried` | It reads the image's latest error instead of a callback | A failed write-back no longer fails the node |
| `pairtest.AwaitWriteBack` | It does not wait while a volume has one copy | A failed image keeps its payloads in the log |
| The fault point `close-before-copy` | `TestCrashDuringCopyOfOpenBlockCausesNoReport` catches it | Its former test was ported to an outdated replica |
| The campaign's `failDisk` | While the log is writable, it accepts a volume with one copy instead of an exclusion. The pair must still become able to fail over, with equal images | One failed image no longer excludes its node |
| `S12-secondary-lost-after-outage.py` | Removed. `TestPairRecoversWhenSecondaryDiesAgainAfterOutage` keeps the history | It is a stated wait |

An independent reader confirmed the changes to the oracle and the campaign, the ports, and the removal of S12.
