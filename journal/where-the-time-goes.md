# Where the time goes

## The fleet: 400 pairs

Commit e3ea59d5, one run, on 400 AMD EPYC VMs of 5 cores and a witness of three members. Each machine ran one pair's primary with its 40 guests, and another pair's secondary.
Each pair had 40 sparse volumes of 100 GB with 256 MiB touched, default settings, and verify at 55 MB/s. All machines began each phase together, and `bench/fleet/measure_phase.py` measured them.

**This is the full number of pairs, but not the full machine.** 2,048 cores were the most available, so two nodes shared a machine. The network is a tunnel, which carries a quarter of the main job's 400 MB/s.
`bench/fleet/probe.py` gave, at 50%, 90% and the worst machine: a round trip of 2.0, 3.6 and 7.5 ms, with a p99 of 3.8, 10 and 28; 91, 60 and 15 MB/s; a direct write in 76, 92 and 184 µs.

The cores are means over the first 90% of the machines, out of 5. *Sending* is the tunnel; *computing* includes the guests, system calls and polling; *disk* is idle time with I/O outstanding; *stolen* went to the host's other tenants.

| Phase | The limit, and how it is counted | Half | 90% | Last | Cores: computing; sending; disk; waiting; stolen | What the 90% waited for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start, until in sync | 0.5 s: one pair alone | 7.5 s | 15.1 | 17.7 | 0.5; 0.0; 0.1; 4.3; 0.1 | The witness, where each registration makes etcd reject the queued ones | They waited for the others |
| Create 40 volumes | 0.3 s: 40 times two round trips and 40 disk writes | 6.0 s | 8.8 | 24.6 | 1.2; 0.2; 0.1; 3.5; 0.1 | One command after another, each with a process start | Slower machines: 1.0 cores stolen |
| Write 256 MiB | 2.9 s: the link | 3.7 s | 5.2 | 10.3 | 1.8; 0.4; 0.3; 2.4; 0.2 | The link, at 77 MB/s | Slower links (62 MB/s) and machines (0.8 stolen) |
| **`peak`, 20,000 writes/s offered:** writes/s reached | 4,400: the link | 4,141 | 2,854 | 1,582 | 2.9; 0.5; 0.1; 1.3; 0.2 | The link, at 0.94 times the probe's rate | Presumably slower links: the rate follows the probe's |
| `peak-4k`, 20,000 offered: reached | 20,000; 14,000 on the link at 90% | 17,845 | 11,774 | 4,128 | 3.4; 0.4; 0.1; 1.0; 0.1 | The link and the cores. 144 pairs held the rate | Slower machines: 0.5 stolen, and 0.8 at their peers |
| `peak-4k`, 5,000/s: typical write | 2.1 ms: a round trip and a disk write | 3.5 ms | 7.4 | 5,297 | 2.7; 0.4; 0.1; 1.6; 0.1 | The round trip | Slower machines: 0.7 stolen, and disk writes three times as slow. The last did not hold the rate |
| The same: slowest 1% | 3.9 ms: the probes' p99 | 11.4 ms | 62 | 7,952 | | Queues for the cores, and single connections that the network delays by 150 ms | The same |
| `peak`, 2,000/s: typical write | 2.1 ms | 4.2 ms | 10.6 | 3,947 | 2.5; 0.4; 0.1; 1.9; 0.1 | The round trip, on a link that is 45% busy | Slower machines (0.6 stolen) and links (69 MB/s) |
| The same: slowest 1% | 5.0 ms: 256 KiB on the link, and a round trip | 37 ms | 224 | 14,017 | | Those delays | The same |
| 100 machines lose power under `peak-4k`: 100 secondaries serve, from the command | 3 s: `takeover_timeout` | 3.5 s | 3.6 | 3.7 | Not measured | That timeout, and 92 ms for the witness | No tail |
| 100 primaries go on alone: longest stall | 0.5 s: `peer_timeout` | 0.51 s | 0.57 | 0.85 | Not measured | That timeout | Not examined |
| Those sole nodes: typical write plus flush | 8 ms: a write, and three round trips for the witness | 62 to 91 ms | 71 to 101 | | 3.1; 0.2; 0.2; 1.5; 0.1 | The witness, which commits at most 10,000 publications a second | No tail: all wait in one queue |
| The machines return: 200 pairs in sync | 1.5 s: 107 MB, on what the guests leave of the link | 7.4 s | 9.9 | 27.0 | 3.3; 0.4; 0.2; 1.1; 0.1 | Not traced. Resync yields to guests | The two machines that were among the last in most phases |
| Verify all that was written | 0.2 s: 256 MiB from the disk | 1.0 s | 2.0 | 10.3 | 1.6; 0.2; 0.8; 2.2; 0.1 | The disk | Slower machines (0.8 stolen), and the same two |

No guest had an error or a wrong read, and all 400 pairs were in sync at the end. Beside the 200 sole nodes, the other pairs' p99 rose from between 13 and 16 ms to at most 21.

**What follows.** The pairs share only the witness, so the tail is that of the machines, and no work can move to another pair. A typical write is within twice the limit, and the throughput is at it.
The slowest 1% is 3 to 7 times the limit. Only registration and the sole nodes' flushes wait for coordination. [The runs](design/fleet-at-full-size.md) have the attempts at the latter, and the bugs that this size exposed.

## One pair at the full rate

Only loopback carries 400 MB/s here. [The time of a write](design/time-of-a-write.md) has each stage of the typical and the slowest writes, the workers' time, and the causes.

In one traced run of `peak` on tmpfs, the typical write took 154 µs against a limit of 20, and the p99 was 480 against 128. The slowest writes meet about 550 KiB of large requests, and wait for the primary's two or three workers.
Seven cores instead of four lower the p99 by 27%. Within four cores, twelve further attempts gained at most 4% each: [The limits of the write path](design/limits-of-the-write-path.md) has them, and the stage budget.
On private disks, the writes behind the p99.9 wait inside the kernel's loop devices, and not for a worker.
