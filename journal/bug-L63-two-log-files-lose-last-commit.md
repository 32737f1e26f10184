# L63: two log files lose last commit

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** In an outage, two log files of one node lose their last commit, and its peer is restored. Flushed blocks are served in their old version.

**Cause,** from reading the code. A flush of an in-sync pair commits only the first file of the volume's log, so this damage equals a power loss before the flush.

**Next step.** Commit both files at a flush.

**Test.** The expected failure `L63-two-first-log-files-lose-last-commit.py` in `test/knownbugs/scripts`.
