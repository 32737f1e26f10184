# L66: rollback under running daemon

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** An image is rolled back under the running daemon. The pair shows healthy, also after a restart, and a failover loses those blocks.

**Cause,** from reading the code. `imagecheck/monitor.go` checks an image only after a crash or a bad block.

**Next step.** Read the newest writes periodically, and before a clean stop vouches for the image.

**Test.** The expected failure `L66-rollback-under-running-daemon.py` in `test/knownbugs/scripts`.
