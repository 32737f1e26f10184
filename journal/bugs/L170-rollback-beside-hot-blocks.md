# L170: Rewritten blocks hid a rollback from the probe

**Found by** a model that tested the fix of [L66](L66-rollback-under-running-daemon.md).

**Symptom.** A guest kept rewriting 64 blocks while the secondary's image went back 15 s. The pair stayed healthy, and a failover lost 1,000 flushed blocks.

**Cause.** The samples were the newest writes at each tick, so all were blocks that the guest rewrote before the probe. The test had written no block twice.

**Fix.** Each volume samples up to 64 of the distinct blocks written in each 10 s, by their hash. A later write takes a block out of its earlier interval.
The eight newest intervals that still have blocks are kept, also across probes, and a probe reads four blocks of each.

**Cost.** One multiplication and one scan of 32 bytes for each write, and 2 KiB for each volume.

**What remains.** A rollback that undoes less than 10 s of a busy volume may wait for verify or a read. The samples do not outlast a clean stop.

**Test.** `TestRollbackUnderRunningNodeIsNoticed`, in its cases with rewritten blocks.
