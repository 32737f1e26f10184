# Changes to the tests of recovery, verify and known bugs for format 5

An acknowledged write is now durable on every current replica, and a sole node logs no payloads. This lists each test that changed.

## The damage matrix

The targets are the files that a node has, so they are now `log`, `ID.checkpoint`, `ID.checksums`, the superblock, the catalog, the reports and the images, with their mirrors.

| Change | Direction |
|---|---|
| An unflushed write must survive a power loss of both nodes, and no torn mixture passes | Stricter |
| Removed the excuses for writes that no log lists, for payloads, for replay conflicts, and for a missing report in the last flushed range | Stricter |
| No report is required for a block whose unflushed write may still have an open record. That held after a power loss, and now also after a kill, which can precede the close entry | Looser for a kill |
| A sole node that loses both log files may need an operator. The group log had a third file | Looser: class 2 |
| A cell that needs an operator for a log or a checkpoint now runs `promote --force`, `rejoin` and `repair --accept-loss`, and reads after each | Stricter |
| Three pinned cells name the files that replace `ID.state`, `ID.log` and `group-log` | |

## test/recovery

| Test | Change |
|---|---|
| `TestPendingPayloadSurvives` | Now `TestUnflushedWriteOfSoleNodeSurvivesFailingImage`. The image fails after the write, since it would fail the write before. No report is allowed. The row for `volume complete` is gone |
| `TestSnapshotHoldsPendingPayload`, `TestPendingPayloadSurvivesUnmountedVolumesDirectory` | Renamed, with an unflushed write in place of the payload, and without the row for `volume complete` |
| `TestWritesThatWereReplayedIntoCopyReachOriginal`, `TestSurvivorRefusesNamedOriginalAfterReplayIntoCopy` | Renamed to `...AfterRunOnCopy`. The original has the write from the start |
| `TestCommandLeavesLaterWriteAfterRestoreOfMetadata` | Now `TestRestoredMetadataOfSoleNodeLeavesLaterWrite`, with a start in place of the command |
| `TestCommandFailsAtContentThatNoTornWriteBackExplains`, `TestCommandCompletesImageOverTornContent`, `TestCommandLeavesUnexplainedContentWithoutWitness`, `TestCommandLeavesPreviousVersionUntilWitnessAnswers` | Now the rows of `TestOtherContentUnderUnflushedWriteOfSoleNodeIsNeitherServedNorOverwritten`. Such content is damage now, and no log has the data |
| `TestCommandCompletesImagesOfCrashedSoleNode`, `TestCommandLeavesConflictOfUnlistedVolumeWithoutWitness` | Deleted with `volume complete`: no write is only in a log |
| `TestSurvivorWithoutItsLogsIsPromoted` | Reads fail until `repair --accept-loss`, which it runs. The damaged block must now fail too |
| `TestRejoinNeverReplacesUnreadableCopyByDamage` | The rejoined copy is no source, even once it is readable. The test runs `repair --accept-loss`, and checks the data as before |
| `TestPairRejoinsWithEverySecondBlockDirty` | Edits the checkpoint in place of the state file |

## test/verify and test/attach

| Test | Change |
|---|---|
| `TestUnexplainedBytesStayUntilQuarantineHasRoom`, `TestWritesUnderRestoredMetadataStayUntilAccepted` | **Looser.** No repair waits for the quarantine ([S100](../bugs/S100-large-restore-stops-at-quarantine.md)). `TestUnexplainedBytesAreKeptOrCountedAsRefused` has both histories: the bytes are reported, and kept if there is room. With a full quarantine they are lost, with a warning |
| `TestRestoredImageIsRepairedDespiteFullQuarantine` | Has a further row, the history of S100 |
| `TestOperatorChoosesTheSource` | Equal copies without checksums were served as `unverified`. Their reads must now fail, and the repairs need `--accept-loss`. The kept bytes and the final content are checked as before |
| `TestDamagedChecksumTable`, `TestForcedPromotionRestartsTheVMsThatItFences` | Name `ID.checkpoint` in place of `ID.state` |

## Expected failures

Each deleted script's file in journal/bugs names its rule and its test.

| Rows | Result |
|---|---|
| K06, K08, K10, K11, S100, S172 | Closed. K08 and K11 leave assumptions of class 3 |
| K12, K15, K16 | Reads still fail, or the node waits, until a command. That is class 2, so their tests run the command and check the data |
| K04, L60, L89, L127, L223, O109, S179 | The converter refuses these directories, and the earlier release resolves them. The Go tests cannot hold an old program's disk operations as the scripts of K04 and L223 did, so those two use crashed archives |
| S12 | Still open. Its script now leaves a write in flight, since an outage causes no long resync any more |
| K07, L76, L85, L109, O120, S140, S154, S178 | These suspected rows had no script. Their mechanisms are gone. One case of S140 is class 2 |
| S93 | Its pattern matches the message of the server, since the NBD error code has changed |
| O31 | Its script upgrades the witness too |
