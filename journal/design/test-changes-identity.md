# Tests that changed with the rule of identity

See [the design](image-identity.md). The scripts of L56, L57, L194, L246, K13, K17 and S158 are deleted, and their files in `../bugs` name the Go tests.

## The outcome is now a refusal and `accept-image`

Each runs the command, and keeps its check of the data.

| Test | Change |
|---|---|
| volumes: `TestFileByFileRestoreWithoutRebootNeedsNoOperator`, `TestRestoreOfRunningNodeWhoseBlocksAllChangedNeedsNoOperator`, `TestRestoreOfStoppedNodeWhoseBlocksAllChangedNeedsNoOperator`, `TestRestoreOfLargeRewrittenVolumeNeedsNoOperator` | Cases of `TestFileByFileRestoreNeedsOneCommand`, which compares the whole image. The large, wholly rewritten case with a clean stop now has the backup of a running node, as in S158 |
| volumes: `TestSiblingImageIsWrittenOnlyIfItMatchesInFull` | `TestSiblingImageIsWrittenOnlyAfterAcceptance` |
| volumes: `TestWritesOfCloneAreKeptBeforeItIsUsed` | The case "one block of its own" of `TestCloneThatIsAttachedWithoutRebootIsRefused` |
| volumes: `TestSoleNodeServesFromCopiedFiles`, `TestAdoptedImageStaysUnchanged`, `TestEarlierContentOfAbsentPeersNamedImageIsNotKept`, `TestDeviceWithoutIdentityIsRecognizedOnlyWhileItStaysAttached` | The command is added |
| recovery: `TestWritesThatWereReplayedIntoCopyReachOriginal`, `TestSurvivorRefusesNamedOriginalAfterReplayIntoCopy`, `TestSurvivorsImageIsReplacedByThatOfItsPeer`, `TestPendingPayloadSurvivesUnmountedVolumesDirectory` | The same |
| simulation: `TestEmptyDiskRejoins`, `TestReturningImageGetsPayloadThatWasFlushedToSubstitute`, `startCreation` | The same |
| catalog: `TestCopiedImagesNeedNoOperator` (now `TestCopiedImagesOfSoleNodeAreServedOnceAccepted`), `TestReplacedDefaultImageIsOutdated`, `TestReturningVolumeTreatsForeignContentAsBlank` | The same |

## Refusals that stay, merged into tables

| Earlier tests in `test/volumes` | Now |
|---|---|
| `TestUnrelatedDiskWithRecordedIdentityIsRefused`, `TestNodeWithoutChecksumsRefusesDiskThatWasAttachedAnew`, `TestCloneWithMoreWritesThanQuarantineKeepsIsRefused`, `TestCloneThatIsAttachedWithoutRebootIsReadInFull` | `TestCloneThatIsAttachedWithoutRebootIsRefused`. The first one's reboot is gone: see below |
| `TestUnrelatedFileWithNameOfDefaultImageIsRefused`, `TestUnrelatedFileBesideCopiedMetadataIsRefused`, `TestUnrelatedFileBesideUnusableCopiedMetadataIsRefused`, `TestLargeUnrelatedFileBesideRepairedLogIsRefused` | `TestOtherFileAtDefaultPathIsRefusedWhateverTheMetadata`, with a small file that shares data with the volume |
| `TestNodeWithoutMetadataRefusesLargeFileWithNameOfDefaultImage` | `TestNodeWithoutMetadataRefusesOtherFileAtDefaultPath`, with one block |
| `TestVolumeInUnusedBytesOfALinkedDeviceIsRefused` | `TestRecordedImageBehindLinkIsUsedButCannotGrowIntoItsNeighbor`: the growth is refused, and not the neighbor |

## Weaker

| Test | Change |
|---|---|
| volumes: `TestCloneThatPassesSampleWaitsForQuarantine`, `TestCloneThatChangedSinceCleanStopIsReadInFull`, and the reboot in `TestUnrelatedDiskWithRecordedIdentityIsRefused` | After a reboot such a disk is used, by the assumption of L56. `TestDiskWithRecordedIdentityNeedsNoOperatorAfterReboot` checks that outcome. It replaces `TestOwnDiskThatIsAttachedAnewNeedsNoOperator` too, and changes the kernel's boot ID |
| simulation: `TestRollbackUnderRunningNodeIsNoticed` | `TestRollbackUnderRunningNodeIsRepairedWithinOneCycle`, with a `verify_period` of 80 s in place of the probe |
| simulation: `TestBlockIsReadAgainAfterOneSlowFailure` | A scan reads the block in place of the probe, so the read error may be reported |
| catalog: `TestForeignDeviceIsRefusedUntilAccepted` | A sole node's accepted image is unchecked, and not outdated. Its reads fail where the checksums differ |

## Deleted with their mechanism

| Mechanism | Tests |
|---|---|
| The probe | `TestPeriodicProbeDelaysGuestByOneRead`, `TestProbeDelaysNeitherStopNorGuestAfterRestart`, `TestStopServesGuestsDuringSlowReadOfProbe`, `TestSlowReadOfProbeEndsBeforeClientsAreSuspended`, `TestProbeIgnoresBlockThatIsRewrittenDuringItsRead`, `logstate/write_samples_test.go`. `TestCleanStopDoesNotReadSlowSector` now requires no read at all |
| The comparisons of content | `TestComparisonReadsEveryBlock`, `TestImageThatDiffersInManyWrittenBlocksIsNotStale`, `TestPayloadsDoNotMakeBlankImagePassForBackup`, `TestOnlyRebootExplainsUnlistedWritesInMarkedRegion`, `TestTornBlocksOfUnsyncedWritesNeedNoQuarantineAtStart`, `TestMediumOfEarlierBootIsExplainedWithoutTheLog`, and the calls of `compareImage` in three tests of `replica` |

## Other

- `TestStatusNamesEveryRefusedImageAtOnce` replaces the images by copies, since a node's own images are no longer refused after a reboot.
- The step `held write` of the block histories no longer holds the writes of a stopped node, whose next process would hang. That failed other seeds on 0.4.0 too.
- `TestPartitionOverlapsOnlyItsDisk` is a part of `TestOverlapsOfPartitionsAndStackedDevices`.
- The script of L127 accepts the image that returns. It still fails for its own reason, and its control passes.
- `test/format` now records the extracted images in the catalogs, as `test/upgrade` already did. Its checks are unchanged.
