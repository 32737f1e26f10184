# L143: a crash while a lost checksum was restored made an intact block unreadable

**Found by** the simulator (`TestRandomFaultsWithDamagedChecksumFiles`, seed 910007083 on 68d94d3). It was not reproduced on the real programs.

**How it showed.** A sole node had lost both checksum files. A guest's read took a block's checksum from the excluded peer, and the node crashed before that write had ended.
The next resync reported `no-good-copy`, although both copies were intact and matched the peer's checksum.

**Cause.** Each interrupted write made its blocks dirty, even one that changed no data. A dirty block without a checksum counts as a write that the peer has missed, so the peer's checksum no longer applied.

**Fix.** The record of such a write holds all of it, so a restart completes it. Rejections, accepted torn writes and blocks with an unsynced write are still decided again.

**Failed attempt.** A scripted scenario that crashed the node at 48 moments of the read did not reach the state.

**Test.** `TestInterruptedRestorationOfChecksumLeavesBlockClean`.
