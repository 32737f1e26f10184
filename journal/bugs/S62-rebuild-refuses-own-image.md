# A crash during a rebuild made the node refuse its own blank image

**Found by** a model that tested the operator's commands.

**How it showed.** The node was killed before the first state file of a volume, and then needed `accept-image`.

**Cause.** The check for a blank image opened it again while the volume held its lock. That always failed, and the error was dropped. The simulated disk has no locks.

**Fix.** The check reads through the open volume.

**Cost and limits.** None.

**Test.** `TestRebuildResumesWithItsOwnBlankImage`.
