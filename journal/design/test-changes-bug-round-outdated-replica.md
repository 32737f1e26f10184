# Test changes with the removal of the outdated replica

No reader other than their author has checked these yet. [The decision](no-outdated-replica.md) withdraws the promises that the deleted tests checked.

| Test | Change |
|---|---|
| Those that 06d51db9 changed, and the campaign's `failDisk` | Restored: they expect the exclusion again. Its added cases of a full disk stay, with the role on the other node |
| The oracle | Stricter: a listed node must have every acknowledged write. It no longer asks the product which replica is outdated, and has lost four exemptions for that |
| `TestPeerTakesOverFromSurvivorWhoseImageFailsEverySync` | The readmission now closes the record (L424), so a further write triggers the takeover |
| `TestImageIsCreatedOnceFullDiskHasSpace` | It waits for the image instead of the outdated replica |
| `pairtest.WriteVolume` | It awaits no write-back beside an offline volume, instead of beside one with one copy |
| `outdated_test.go`, `outdated_races_test.go` | Ported to `image_failures_test.go` with the same faults and data checks, where the history can occur. Deleted: shared flushes, reads through the peer, reports beside a missed write, the acceptance of an outdated replica, and its speed |
| `TestTwoFailedImagesFailOnlyTheirVolume` | **Weaker:** one node may be excluded first, and verify may report a block as `unverifiable`, since it no longer skips the volume |
| `TestReadOutlastsItsLink` | It has no fault point any more: a failed copy now ends the link, so no history was found that needs that condition |
| The fault points of stale states | Their tests moved from the simulator to `internal/storage/replica`, since only 0.5.0 makes a replica outdated |
| `TestOutdatedStateBeforeOwnSeriesIsRolledBack` | Replaced: that replica is now current, so the directory opens whole |
| The expected failures S514 and S515 | Deleted: their seeds need an outdated replica |
| The recovery model | A failed image excludes its node. Five rules of the mechanism are gone, and the counterexample of `LogExposesDefect` is now an undecided block beside a replaced image |
| `TestRandomImageFailures` | 2,000 seeds instead of 60, with lasting faults, wide writes to holes, slow checkpoints, and a failover before verify |
| `TestRandomLossOfMetadataOnBothNodes`, and the operator's check of kept images | They forbade any change of an image whose volume the pair has lost. In seed 33 a rejoin rightly completed one with the flushed payloads of its own log. Each block must now be unchanged, or equal that payload |
