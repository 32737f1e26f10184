# Tests changed for the converter and the node's log

## Moved to `internal/storage/convert`

Only the converter reads formats 1 to 4. Its tests run on the frozen directories of all four, with a power loss at each step.

| Deleted | Now |
|---|---|
| metadata: `TestFormat1SuperblockMigratesAcrossPowerLoss`, `TestFormat2SuperblockMigratesAcrossPowerLoss`, `TestFormat1CatalogMigrates` | `TestPowerLossAtEachStep`, `TestDeletionsOfFormat1AreMigrated` and `TestCleanDirectoriesAreConverted` |
| metadata: `import_marker_test.go`, `superblock_rollback_test.go`. membership: `TestFormat1StateIsMigrated`, and the unexamined images of `TestStoredPromotionOfFormat4` | `TestImportMarkerBecomesStateOfItsVolume`, `TestRestoredSuperblockFileIsNotConvertedAgain`, `TestMembershipIsMigrated` |
| checksum: the assertions on CRC32C sums and on format 1's summary | `TestCleanDirectoriesAreConverted` checks every block of formats 1 to 3 by them |

## Deleted, since the fault can no longer occur

| Test | Reason |
|---|---|
| membership: `TestFormat1WritesAreKept…`, `TestFormat1NodeIsNoAuthority…` | The machine never loads a state of format 1. The converter refuses a diverged node and an unfinished promotion |
| store: `volume_space_test.go`, `TestMetadataGrowsIntoTheReserve`, and the growth allowance in the free-space and punch tests | The log is preallocated, and the allowance for the old logs and state files is gone |
| daemon/node: `complete_test.go` | No image of format 5 lacks logged writes. `volume complete` runs the previous program on an unconverted directory |
| upgrade: the partial write in the test of a full quarantine | That write now fails, as the next table says |

## Changed

| Test | Change | Reason |
|---|---|---|
| metadata: two tests of the superblock. envelope: its version | No `LogOffsets`; version 5 | The format |
| upgrade: crashed archives | The previous program first runs and stops. The checks of the data are the same, and 0.2.1 no longer has an allowance for `unverified` reports | Crashed directories are refused |
| upgrade: `TestResyncKeepsUndecidedCopyAfterPartialWriteOfSoleNode` | Now `TestPartialWriteOfSoleNodeToUndecidedBlockFails` | The write is refused, so neither copy is lost |
| upgrade: marked regions and unreadable blocks of format 1 | A refusal, `convert --allow-unresolved`, and then the checks of the data | Nothing proves those blocks |
| upgrade: colliding CRC32C sums | A branch for format 4, whose archive is new | |
| upgrade: restored configurations | Without `peer_address` | The previous program reads them too |
| format: `TestReleasedFormats` | The previous program first runs on node a. Formats 1 to 3 need `convert --allow-unresolved`. In format 1, reads of the marked region fail until `repair --accept-loss`, where it was served and reported as `unverified`. The run directories are emptied. Format 5 has one report of the lost block, not two. The checks of the data are the same | Its node a has crashed, and has a block without a good copy |
| e2e: `TestUpgradeFromEarlierRelease` | A crashed node first runs the previous program. No report is allowed. It waits until the primary has seen the witness's restart. The NBD cases have a Linux guest on NBD. Three cases run by default | The refusal. Without the wait, the secondary could stop before it had confirmed the record |
| e2e: `TestNamedVolumeReservesSpaceForItsMetadataOrWarns` | Now `TestNamedVolumeNeedsSpaceForItsMetadata`: a refusal that leaves no file, in place of a warning | Metadata is allocated at the creation |
| e2e: the small tmpfs | 80 MiB, not 64 | The log's two files take 16 MiB |
| volumes: three tests that remove or truncate metadata | The new file names | |
| wal: `TestRandomHistories` | The highest possible start is reset after `Start`, not after `Open` | Both headers are valid until a start has ended ([the log](node-log.md)) |
