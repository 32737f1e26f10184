# Changed tests: reports of a resync, and the metadata of large volumes

| Test | Change | Reason |
|---|---|---|
| The oracle's `mayOverwriteDamage` | Bytes need not be kept if a read of that copy failed before the damage, and within the last `diskTime`. A report is still required | A repair cannot see damage that follows its failed read (seed 43987 at a0f6aecc). An independent reader confirmed it |
| History "An interrupted write explains the copy of a restored node" | Split. Its steps now require a report and the kept bytes. A new history restores the version before the write, and requires no report | [Stricter](dirty-marks-and-reports.md) |
| Histories "A removed image is reported" and "... beside a missed write" | They also require `checksum-mismatch` for the block | The same |
| `TestCollidingChecksums` | Sets the new input `IsWritten` | It describes a missed write |
| `TestStoreNeedsNoFreeSpace` | The sparse volume's blocks are written, and written back, before the disk fills | `State.Allocate` no longer exists. A new test covers segments that were never written back |
| `TestTableMatchesModel` | One encoding runs at a time, and ends before `Close` | `State` never overlaps them, so the table's queue of flushes is gone |
| `volumestate`'s random histories | Seven steps of eight change a set by ranges, and the rest by whole sets | Only the former make a delta now |
| The model's check of listings | It calls `ListPossibleData`. With faults it requires that no data is missed, instead of that no other block is listed | `ListNonZero` had no caller. The remaining function lists lost checksums too |
| `TestFailedWriteBackKeepsSumsAndIsRetried`, `TestCongestionBoundsMemory` | They poll `IsCongested` | `OnCongestionCleared` is gone |
