# Verify beside failures, and a quarantine without an index

## A failing range

Release 0.2.1 repeated a failed window without limit, and logged that at debug level. One volume whose extents could not be listed
stopped verify for all volumes, while `status` showed nothing (fault L15).

| Option | Result |
|---|---|
| One cursor per volume | Not built. It protects the other volumes, but not the rest of the failing one, and 40 cursors do not fit in the superblock |
| Report the whole window, and advance | Not built. One bad block hides about 110 MB in every cycle, and 4 GiB in `verify run` |
| Bisect depth-first within a budget | Not built. One bad region uses up the budget, and the rest is reported without having been tried |
| Bisect the largest failed range first, within 64 failures or 10 s | One bad block is isolated exactly. With 100 bad blocks that were 100 apart, 9,902 blocks stayed unverifiable for good: each recheck repeated the same splits, and every piece contained a bad block |
| The same, then once more within one random piece | Chosen. The rechecks converge to exactly the 100 blocks |

Whether a failure is the range's fault is decided by the node's state afterwards (connection, role, volume list), never by the error's
type. An error that merely looks transient could otherwise starve the other volumes again. Slow failures double the next window, and a
scan that hangs is abandoned after a minute.

## Rechecks

Unrepaired reports were rechecked once per connection, so a disk that failed reads for 0.9 s during a rejoin left blocks unreadable until
the cycle came by (L03). Each volume now has its own back-off. Undecided ranges are left out: only an operator or a write changes them, and
they can be a whole disk.

## Sharing reports

A node sent its merged list to the peer. Two adjacent repairs merge under the later time. If the sender's log had lost a report between
the two times, the merged repair marked the peer's copy of that report as repaired. Nodes now send the unmerged spans.

## The quarantine

It stopped silently at 4,096 files, which is 16 MiB of scattered blocks (L07), and each range rewrote an index first: four syncs per range.
An append-only file would need one sync per batch, but also a tool to extract ranges, and an operator could not free part of it.
Instead the index is gone, the directory is listed, and the ranges of one call and of concurrent calls form one tar file. That is two syncs
per batch, at a cost of 512 bytes per range.
