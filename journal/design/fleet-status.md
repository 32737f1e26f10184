# Version, space and load in `fleet status`

**Problem.** The operator trial could not tell where a customer fits, or which pairs still ran the old release, without logging in to each.

| Option | Verdict |
|---|---|
| Ask all 800 nodes over the control API | Not built. It needs 800 TLS handshakes, a node that is down costs a timeout, and the port is optional |
| **Add the figures to the summary that each node publishes every 5 s** | Chosen. The command stays one read of the witness |

The load is sampled by a goroutine of its own. Reading the counters waits for up to 1 s for a blocked volume, and a late report can let the peer act.
`--fits` asks for a tenth more than the size, which covers the metadata and the reserve that a thick creation demands.

## Measurements

`test/witnessload`, three members and all simulated pairs on 12 otherwise idle cores of an EPYC VM, on tmpfs. Each summary describes 40 VMs and 40 volumes.

| Load | `fleet status`, median and maximum | Failovers, median and maximum | Members' cores |
|---|---|---|---|
| 400 pairs, 40 of them silent | 128 ms, 156 ms | 10 to 13 ms, 21 ms (40 at once) | |
| 200 in sync, 20 of them silent; 200 degraded, flushing every 100 ms | 148 ms, 178 ms | 6 ms, 37 ms | 6.1 |
| The same, flushing without a pause (8,900 positions a second) | 238 ms, 272 ms | 19 ms, 112 ms | 6.3 |

No publication failed, and every swap and position was read back. Each row is one run. With only the reports of 400 pairs, in three alternating runs,
the members took 1.34, 1.39 and 1.48 cores without the new fields, and 1.42, 1.41 and 1.41 with them.

**Worse runs.** On cores with a load average of 220, `fleet status` took up to 1.4 s in the first row and 3.4 s in the second, where 39 reports timed out and the run failed.
A member that drops packets adds the 3 s of its probe to the command; that was read in the code, and not measured.
