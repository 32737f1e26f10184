# Two files for the checksum pages

## Problem

Recovery decides each block by its checksum, so one damaged metadata file must not erase checksums (fault L04). The table of
release 0.2.1 also erased them without any damage: a failed page write made the page Unknown, a failed sync made every
stored page Unknown, and so did one failed read of a page. A full disk or a short outage of the disk was enough.

## Options

The first three were rejected by reasoning, and were not built.

1. **Write both files at once, and sync them in the flush.** This adds no sync. But both copies of a page are then unsynced
   together, and one power loss can tear both. And a failed sync comes after the runs have been dropped, so nothing is left to retry.
2. **Keep each written segment in memory until the next flush.** That allows a retry, but the memory is not bounded by the budget.
3. **Require both writes to succeed.** One permanently failing file would then stop every guest write.
4. **Write and sync one file, then the other, inside the write-back.** The runs are dropped when one file holds them durably. A
   flush then needs no I/O and cannot fail, and the code for failed syncs is gone.

We chose the fourth. It was not timed. By the counts in [checksum-table.md](checksum-table.md), `peak` causes 0.0036 write-backs per
write, so 20,000 writes/s add about 144 syncs/s. A lookup that misses the cache used to wait for the write-back of its own segment, which
includes those syncs. It is now [served from the pages that the write-back has read](full-size.md).

## Details that the design needed

- **Generations.** After a crash the files hold generations that the summary does not know. If the next write-back used the summary's
  counter and failed on one file, that file's older page would look newer. So a write-back always reads both files and exceeds both.
- **A lookup no longer raises a page's generation** when it finds a later version. That version may be in only one file, or unsynced, and
  the other copy would become "outdated". It requests a repair instead, which writes a new generation to both.
- **Order.** The file without a usable copy is written first. Otherwise the first write-back after an upgrade could tear the only copy.
- **A range read fails as a whole,** so after an error each page is read by itself. Bad sectors in different pages of the two files lose nothing.

The model test now requires exact sums after crashes and power losses, on a full disk, and with one file that fails, drops writes
and is damaged. Before, it accepted Unknown after any fault.
