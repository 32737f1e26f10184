# L213: blocks of a replaced image were repaired without a report

**Found by** the simulator: seed 50004937 of `TestRandomFaults` with `-min-storage-faults 3` on d544f49. **State:** fixed. No release had it.

**How it showed.** A daemon crashed during a sync, and its image was then removed. The blocks of the unsynced writes were repaired, but no report covered them.

**Cause.** The start took the missing writes for a failed sync, and erased their checksums. Since 8016792, a power loss explained every such block. A replaced image marks its blocks as a power loss does.

**Fix.** efa45b0 limited that explanation to zeroings, which ended this seed's case, but left a guest's discard unreported. It now does not apply to a replaced image at all.

**Tests.** The history "A removed image's block is reported although the last sync of its write was interrupted" of `TestBlockHistories`, and the last two cases of `rare_decisions.txt`.
