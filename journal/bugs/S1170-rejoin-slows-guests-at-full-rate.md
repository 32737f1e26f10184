# S1170: at the full rate, a returning node delays writes by about a second

**Found by** a model that timed faults at 20,000 writes/s, where the benchmark's rows use 10,000. **State:** open. No data is lost.

**How it shows.** `env STORAGE=loop SECONDS=20 bench/measure.sh bin failure crash peak`, on ed8dbacd and an otherwise idle 32-vCPU AMD EPYC (Zen 5) VM.
For about five seconds from the secondary's return, the pair completes only 15,500 to 18,500 writes/s. The backlog then drains in three more.

| Write p99, ms | Normal | Resync | After it |
|---|---|---|---|
| That run | 2.0 | 969 | 1,267 |
| Three runs with `SECONDS=5` | 1.7 to 5.9 | 283 to 403 | 784 to 1,149 |
| The same on bbcee094, alternately | 2.4 to 4.3 | 537 to 998 | 81 to 1,602 |
| Two runs with the disks' memory written in advance | 3.6 and 3.9 | 164 and 484 | 621 and 671 |
| At 10,000 writes/s | 1.2 | 4.6 | 1.7 |

That machine's normal p99 was over twice that of others, so its disks had little to spare.

**Cause.** Not traced. The slow seconds are those of the resync and of the image check that follows it. The guess is that their pacer's floor takes more of a nearly saturated disk than the guests leave.

**Single runs of the other faults at that rate** had no failed request. The primary's disk failing stalled guests for 144 ms, the secondary's for 39, a hung disk for 1,267, and a slow one for 597. Their later p99s were 8, 26, 144 and 45 ms.
