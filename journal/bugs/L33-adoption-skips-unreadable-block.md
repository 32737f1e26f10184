# L33: an adoption succeeded without an unreadable block

**Found by** three models that tested the disks, the operator's commands and suspected faults.

**How it showed.** One block of the primary's image was unreadable during `volume adopt`, which exited with 0. The secondary kept an earlier customer's data in that block,
served it after a failover, and copied it over the original. On a node that served alone, the block got no checksum, and stayed unreadable after the disk had recovered.

**Cause.** A block without a verdict was no error, because the resync compares it again. The adoption used the same scan once, and took its `nil` for success.

**Fix.** `scan.Run` returns an `UnsettledError` with every block that got no verdict, has no good copy or was not repaired. It also lists what is still selected at its end,
since a concurrent retry may defer a block that the scan then skips. Each caller now says what it does with them:

| Caller | Unsettled blocks |
|---|---|
| Adoption, with or without the peer | Fail the command, which can be repeated |
| Resync, retries, deferred comparisons | Stay selected for the next pass |
| Verify, rechecks, the image check, `repair` | Need an unrepaired report. In sync, any other makes the scan fail, and becomes `unverifiable` |
| The refill of a truncated image | Leave its report unrepaired |

**Cost.** An image with a lasting bad sector cannot be adopted until that sector has been written.

**Test.** `TestAdoptionFailsUntilEveryBlockIsCopied` in `test/simulation`.

**Rejected.** A final check that the table has no unknown checksum: `Table.HasUnknown` errs towards true for a partly updated page.
The count of unsynced blocks alone, as the finders proposed, misses deferred blocks and a node that serves alone.
