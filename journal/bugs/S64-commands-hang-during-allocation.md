# S64: commands hang during allocation

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** While a replaced node allocated its thick images, volume commands on the primary hung.

**Cause.** The primary held the catalog's lock across the peer's whole application of the catalog.

**Fix.** It releases the lock while an excluded peer applies the catalog, and sends the catalog again if a command has changed it. That covers the read of a blank device too. A stop ends the allocation, which the next resync completes.

**First attempt.** It reserved the space without writing zeros. That was dropped, because it slows each block's first write and does not cover the read.

**What remains.** Commands still wait while a promoted node allocates a volume that returns to it.

**Test.** `TestPrimaryReleasesLockWhileExcludedPeerOpensImages`.
