# S82: a sole node calls itself outdated after an outage with storage faults

**Found by** the simulator, in one of 12,600 seeds. **State:** fixed. It was not shown on the real programs.

**How it shows.** Node b serves alone, and both nodes lose power amid at least three storage faults. At its start, b finds that the write log of an extra volume lacks entries, and marks its whole disk as outdated. The pair then waits for an operator, which the oracle does not allow.

**Cause.** One fault sufficed: b had lost the first file of its group log. If a volume's first log file has no intact slot either, both copies of its latest entries may be gone, which counts as a gap.
But b had created the extra volume alone and never written it, so its log files had never had a commit, and held only zeros.

**Fix.** A new log commits one entry to both files. That costs two syncs for each new volume.

**Test.** `TestSoleNodeWithUnwrittenVolumeSurvivesLossOfOneGroupLogFile`. Its first version passed without the fix, because guests wrote to the sole node, which ends the group log's use of its first file alone.
The original is seed 555017374 of `TestRandomFaults` with `-min-storage-faults 3`, on commit 6ec469d.
