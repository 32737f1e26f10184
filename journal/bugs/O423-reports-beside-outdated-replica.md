# O423: wrong and missing reports beside an outdated replica

**Found by** `TestRandomFaultsBesideOutdatedReplica`, in 1% of its first seeds. **State:** fixed. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| A bad sector of an outdated image was repaired without a report | Whatever that image could not read counted as a missed write | Only a dirty block or an offline image does |
| Damage was repaired without a report if the image failed its syncs | Every examined block then counted as missed | Only one that awaits a comparison does |
| A `read-error` named an image that had only failed a sync | Such a copy is treated as unreadable | It is no longer reported as that |
| A `checksum-mismatch` named the block of a missed write | A failed write may change the image, and never changes the table | No report names a dirty block of an outdated image for its content |

**Cost.** A primary whose image fails all reads stores one report for each block that a guest reads first, as one that is not outdated does.

**Tests.** `TestBadSectorOfOutdatedPrimaryIsReported`, `TestDamageToOutdatedImageThatFailsSyncsIsReported` and `TestMissedWriteIsNotReportedAsDamage`.
