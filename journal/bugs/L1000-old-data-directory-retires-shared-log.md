# L1000: An old copy of the data directory retired the log of the current one

**Found by** the model that fixed [L743](L743-start-on-wrong-data-directory-erases-log.md), in a variant of its script.

**How it showed.** A sole node with `log_directory` lost power. It started on a block-level snapshot of its data directory, whose links led to the same log, refused to serve, and was stopped.
Back on the right disk it was `rolled back`, and after a promotion all flushed blocks failed their reads. Without `log_directory` nothing was lost.
A first attempt with a file-by-file copy passed, only because its images were refused and the log was never started.

**Cause.** The stop took a checkpoint, which stored the entries in the snapshot's state files and retired them.

**Fix.** A store is provisional until table A has accepted one of its replicas. Until then a stop takes no checkpoint, and a half-full ring causes none.

**Rejected.** Renaming the log at each start misses a snapshot of the last run. Storing the states without retiring the log lets a second wrong start log a generation that the right disk lacks.

**Cost.** A node that has neither served nor joined its peer since its start stops as it has started: the next start replays the same entries.

**What remains.** A ring that is over two thirds full still takes a checkpoint at the start, which needs room for its own entries. So does an old copy with an unfinished deletion.

**Test.** `TestStartOnOldDataDirectoryKeepsSeparateLog`, with the fault point `provisional-store-retires-log`.
