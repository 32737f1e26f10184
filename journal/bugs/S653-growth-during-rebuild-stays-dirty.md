# S653: a growth during a rebuild left dirty blocks

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed.

**How it showed.** After `volume resize` during a rebuild, the rebuilt node kept the added range dirty. After an outage that included the witness, that counted as service alone, and no node served.

**Cause.** A replica that needs a full comparison marks a growth dirty, but the running comparison never learned of that. Likewise, a deferred block never left the dirty set when it was compared.

**Fix.** A linked replica clears that mark. Both nodes get the range together, and each write to it reaches both. A compared block leaves the dirty set whether it was unsynced or deferred.

**Rejected.** Adding the range to the comparison, which would read it on both nodes, and copy a device's earlier content before the zeroing. Clearing the whole dirty set at the end of a resync, which erases the marks of deferred blocks.

**Test.** `TestGrowthDuringRebuildLeavesNoDirtyBlock` and `TestDeferredBlockLeavesDirtySetOnceCompared`.
