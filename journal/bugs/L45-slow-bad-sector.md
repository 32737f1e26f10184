# L45: a slow bad sector stopped verify and rebuilds

**Found by** a model that tested the disks.

**How it showed.** One sector failed its read after 7 s. Verify never passed or reported it, the healthy peer was excluded again and again, and a rebuild never ended.

**Cause.** The read counts as a stall, which ends the connection. Its late error was discarded with the interrupted scan, and the next scan read the same range.

**Fix.** The replica remembers the scans' reads that took over half of `disk_timeout`, in `replica/slow_reads.go`. After a slow failure, the range is read block by block.
A block that fails slowly counts as unreadable without a read, until it is written or a growing delay has passed. A read that is known to be slow may take six times `disk_timeout`,
so a sector that is slow but readable stops nothing either.

**Cost.** The first such read still ends the connection, and the second does if other operations wait behind it. A block without a good copy that has recovered waits
for its next read, 30 s at first and at most 24 h, or for a restart. A disk that hangs with only such a read in flight is excluded after 30 s instead of 5 s. Each write tests one empty set.

**Tests.** `TestVerifyPassesSlowSector` and `TestRebuildPassesSlowBadSector` in `test/simulation`, each also with a disk that stops all its operations meanwhile.

**Rejected.**

- Not counting any scan's read as a stall. A real disk delays the guests' requests too, so the loop would remain, and an idle hung disk would be noticed late.
- A fixed delay before the next read. With enough bad sectors, the first would be due again before a resync has passed the last.
- Keeping the content of a slow read that succeeds. It could hide a write that a failed sync has lost.

**What remains.** A sector that is readable after more than `disk_timeout` each time, on a disk on which other operations then stall too, still ends the connection at each attempt.
So does each recheck of a slow bad sector that a write does not cure, but that one is reported.
