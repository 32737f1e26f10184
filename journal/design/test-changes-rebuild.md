# Tests changed with the resync's rates and the faults of one volume

| Test | Change | Reason |
|---|---|---|
| The oracle: `restart` | It observes the hosts before a paused process resumes | Its contract. The excuse for a node whose log has just failed expired during the pause |
| The oracle: `noteUnrecordedWrites` | An unanswered write whose record a restore has removed counts as damage while the images are unchecked | No checksum proves those bytes. An independent reader confirmed both changes |
| `TestScanWithoutDeadlineAddsLessLatency` | Replaced by `TestUrgentScanTakesMostOfFastDisk`: at most 1.5 times the p99 instead of 1.33, and half of the disk instead of 40% | A resync no longer has stricter limits than verify |
| `TestScanThatSlowsGuestsKeepsOnlyItsMinimum` | It checks the 20 MB/s of other scans. `TestUrgentScanKeepsMinRateWhileThatChanges` checks a resync's | The fixed 80 MB/s is gone |
| `TestCancelledAdoptionOverwritesNothingFurther` | The image is twice as large | In one seed the faster copy ended before the cancellation was polled |
