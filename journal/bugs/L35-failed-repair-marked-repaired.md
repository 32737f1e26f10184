# L35: a failed repair was marked as repaired

**Found by** a model that tested the disks.

**How it showed.** A repair's write failed, with `EIO` or on a full disk. Within a second the report was `repaired`, and `verify run` said that the copies match.

**Cause.** The failed write leaves a record, which explained the difference at the next comparison. That plan had no cause, so its second failure gave no report, and the error was only logged.
Verify took a scan without a report or an error for proof of good copies.

**Fix.** A failed overwrite is reported as an unrepaired `checksum-mismatch` even if its plan has no cause. And verify resolves only what the scan has settled:
see [L33](L33-adoption-skips-unreadable-block.md).

**Cost.** Rechecks repeat the failing write, at most every 30 s once they have backed off. The first version of the fix saved the damaged bytes again at each attempt,
which would have filled the quarantine. A volume now remembers what it has saved (`TestRepeatedRepairKeepsOverwrittenBytesOnce`).

**Tests.** `TestUnsuccessfulRepairStaysUnrepaired/failed_write` and `TestTruncationStaysUnrepairedWhileDiskIsFull` in `test/simulation`.

**Rejected.** Not letting a failed repair's record explain anything. It does explain a torn block, and `recovery.Decide` cannot tell it from a guest's failed write.
