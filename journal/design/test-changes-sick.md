# Tests that changed with the trial of a slow disk

All are in `internal/mirror/lag`. [A slow copy](slow-copy.md) has the design.

| Test | Change | Reason |
|---|---|---|
| The queueing model | It applies the handicap instead of the probe, and reports each disk's delay | The trial replaces the probe |
| `TestDiskThatBecomesSlowUnderLowLoadIsFoundByAProbe` | Renamed to `...IsSlow`. It no longer counts probes | The same. Its load and timeout are unchanged |
| `TestOverloadAndEquallySlowDisksAreNoFault` | Under 15 probes became under a minute of trials. Half of its periods have a queue of 300 | The same. The short queue is the case that was missed |
| `TestLinkIsSlowOnlyIfWritesWaitForTheLimit` | Split into `TestSaturatedLinkIsNoFault` and `TestLinkThatHardlyMovesDataIsSlow`, at 100 writes/s instead of 1,000 | It required the exclusion of a link of 16 MB/s, which one guest can saturate |

The load generator's longest stall now also counts writes that wait while reads succeed, so every limit on it is stricter.
