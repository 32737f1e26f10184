# Results of releases 0.2.0 and 0.2.1

## Fault tests

These results predate the write log. They all passed while one crash plus one flipped bit could destroy the good copy:
[simulator.md](simulator.md) says why.

### The campaign and the simulator

These runs of commit 6e5bf5b found no violation, and the campaign caught all 15 planted faults. They ran up to three at a time on a 32-core AMD EPYC
virtual machine. [final-check.md](final-check.md) has the seeds, the runs that failed, and earlier runs.

| Run | Size | Checked | Duration |
|---|---|---|---|
| `twindisk-campaign run --dir /dev/shm/campaign --pairs 30 --faults 2530 --extents 16 --rate 500 --volume-size 32MiB --seed 90531` | 2,530 faults, 46 of each of the 55 kinds | 10.4 million acknowledged writes, 1.9 million reads | 7.3 minutes |
| With `--power-loss --pairs 24` | 1,072 faults, 16 of each of the 67 kinds; 293 MB of unsynced changes destroyed | 4.3 million writes, 1.0 million reads | 4.3 minutes |
| With `--power-loss --pairs 16`, only `failing-syncs-and-kill-both-*` | 1,000 faults | 2.7 million writes, 0.5 million reads | 4.0 minutes |
| On an ext4 disk, with `--pairs 8 --large-percent 10` | 550 faults | 2.3 million writes, 0.4 million reads | 5.6 minutes |
| With `--power-loss --pairs 8 --rate 1000 --large-percent 50` | 469 faults, 462 of them begun while lanes carried data | 2.5 million writes, 36 GB on lanes | 6.4 minutes |
| The same on an ext4 disk, with `--pairs 7` | 402 faults, 397 of them begun while lanes carried data | 2.1 million writes, 45 GB on lanes | 8.4 minutes |
| `go test ./test/simulation -run TestRandomFaults -seeds 100000 -first-seed 9100001` | 100,000 seeds | Every reply, against both simulated disks | 7.3 minutes on 10 CPUs |
| The same with `-run TestRandomWitnessLosses -seeds 20000` | 20,000 seeds | The same | 3.1 minutes on 10 CPUs |

**Seed 9081862 of `TestRandomFaults`, outside that range, fails.** It loses an unflushed write within a limit of promise 1, which the simulator's
checker does not excuse: the secondary's daemon crashes, the primary's disk fails a sync, and its daemon crashes 0.14 ms later.

The tables give the first run's median and worst stall in seconds, with default timeouts and a load average of about 45. A fault's stall is the longest
interval in which a volume acknowledged no write. It includes the time for which the fault keeps both nodes from serving.

| Fault | On the primary | On the secondary |
|---|---|---|
| `cut-from-*` | 0.47 / 0.59 | 0.46 / 0.59 |
| `empty-disk-*` | 1.26 / 3.10 | 0.03 / 0.12 |
| `isolate-*` | 3.10 / 3.20 | 0.48 / 0.61 |
| `kill-amid-sync-*` | 0.18 / 0.26 | 0.04 / 0.11 |
| `kill-and-old-image-*` | 3.10 / 3.50 | 0.04 / 0.10 |
| `kill-late-*` | 3.06 / 3.16 | 0.04 / 0.10 |
| `kill-quick-*` | 0.42 / 0.73 | 0.04 / 0.11 |
| `kill-silent-*` | 3.11 / 3.23 | 0.48 / 0.64 |
| `lose-witness-replies-*` | 1.21 / 3.50 | 0.49 / 0.61 |
| `old-disk-*` | 1.38 / 3.13 | 0.03 / 0.09 |
| `old-image-*` | 1.18 / 1.31 | 0.02 / 0.05 |
| `pause-long-*` | 3.11 / 3.19 | 0.48 / 0.61 |
| `pause-short-*` | 0.62 / 1.19 | 0.44 / 0.58 |
| `peer-restart-and-old-image-*` | 3.05 / 3.12 | 0.12 / 0.26 |
| `second-fault-on-rejoin-*` | 3.04 / 3.81 | 0.50 / 3.91 |
| `stop-late-*` | 3.10 / 3.19 | 0.03 / 0.06 |
| `stop-quick-*` | 0.40 / 0.70 | 0.03 / 0.11 |

| Fault | Stall |
|---|---|
| `cut-connection`: one stuck connection is replaced after twice `disk_timeout` | 0.51 / 10.20 |
| `cut-everything` | 3.02 / 4.57 |
| `cut-everything-long` | 16.66 / 17.04 |
| `cut-link-long` | 0.48 / 0.61 |
| `cut-link-short` | 0.36 / 0.55 |
| `cut-witness` | 0.03 / 0.15 |
| `damage-read-blocks` | 0.03 / 0.12 |
| `damage-unwritten-blocks` | 0.00 / 0.07 |
| `damage-written-blocks` | 0.00 / 0.06 |
| `empty-witness` | 0.04 / 0.14 |
| `isolate-long-timeout`, without its guests' pause until the takeover | 0.20 / 0.32 |
| `kill-both` | 0.62 / 3.92 |
| `kill-witness` | 0.03 / 0.10 |
| `kill-witness-and-node` | 2.61 / 4.18 |
| `old-witness` | 0.12 / 3.15 |
| `old-witness-and-stale-node` | 5.09 / 5.72 |
| `reset-connection` | 0.04 / 0.14 |
| `reset-link` | 0.04 / 0.30 |
| `start-stale-node` | 4.56 / 5.19 |
| `stop-both` | 0.37 / 3.87 |
| `switchover` | 0.08 / 0.19 |

### Saturation

One run on two CPUs of an AMD EPYC virtual machine, shared by both nodes, the witness, the guests and two busy loops, passed with
67 million writes (37,000/s) and a longest stall of 148 ms. The peaks in each 10 minutes were:

| Node | Anonymous RSS (MiB) | Goroutines | File descriptors |
|---|---|---|---|
| Primary | 83, 76, 76 | 219, 246, 246 | 343, 344, 343 |
| Secondary | 86, 75, 75 | 101, 102, 102 | 183, 183, 183 |

On commit c75adf7, 12 minutes on four CPUs passed with 45 million writes and a longest stall of 62 ms. The RSS peaked at 107 MiB. It rises by about
25 MiB after five minutes, so a run of six minutes failed the memory rule.

### Fuzzing

Each of the ten targets ran for 10 minutes without a crash, and no process exceeded 320 MiB.
That gave 0.5 to 5.8 million inputs each, except for the two vhost-user targets, which start a server for each input. These got
10 more minutes with eight workers, for 325,000 and 425,000 inputs in all. On commit c75adf7 each ran for one more minute, without a crash and within 326 MiB.

### Across machines

In 10 minutes at 20,000 writes/s with a burst every 5 s, on loopback, the heap of `drive` stayed between 65 and
116 MB, and was 92 MB at the end. Its record took 218 MiB, and `judge` took 28 s.

## Performance

These releases had no write log, and their targets have other numbers and limits than the rows of `bench/rows.txt`.
[Performance](../../docs/performance.md) has the current figures.

### Method

The machine is an otherwise idle 32-vCPU AMD EPYC VM with Linux 6.18, one virtio disk and ext4. Both nodes and the load run on it, with 40
sparse volumes of 100 GB, 1 GiB prefilled, and verify at 55 MB/s. [Simulated guests](../../cmd/twindisk-guest/README.md) describes the profiles. QEMU quorum is
Debian's `qemu-storage-daemon`, with eight daemons for each node and a Unix socket as its link. It has no checksums, encryption, verify or failover.

Figures are medians of three alternated runs, with ranges. A run is 1 s of warm-up and 3 s of measurement, on a fresh system. The baseline is commit
7bceab7, and 0.2.1 is 826424b. **The host was busy during the third round**, which gives most of the upper ends of the ranges. No run was dropped.
Some rows of both systems were slow in another round too, which inflates their medians. So a target counts as met only if the two sides' best runs also meet it.

The sections other than Targets and Failures were not repeated: their own measurements are of commit 8662590, whose data path is that of 0.2.0, unless they name another, and from other VMs of the same kind.
Runs this short see few rare events, and the host has other tenants: even on a quiet host, ratios vary by about a fifth between VMs.

### Targets

Latencies are p99 in µs unless stated. "NBD" is the same client against QEMU and against twindisk with `--plaintext`. "Defaults"
is TLS and vhost-user. A dash was not measured. The roofline on tmpfs is one polled loopback round trip, and leaves out queueing.
On disk it is fio writing two independent copies of a similar load, without reads, verify or any server. A dagger (†) marks a result that was not measured again for 0.2.1, and neither were the round trip and T5's rooflines.

| # | Measure | Target | Baseline | 0.2.1 | QEMU quorum | Roofline | Result |
|---|---|---|---|---|---|---|---|
| T1 | NBD, tmpfs, `peak-4k`: write | 0.5x QEMU | 4,207 (3,828–4,510) | 360 (274–2,605) | 647 (609–5,472) | 15 | missed: 0.56x |
| | write + flush | 0.5x | 4,973 (4,706–5,747) | 569 (469–3,817) | 1,196 (1,117–8,360) | 30 | **met**: 0.48x |
| | NBD, tmpfs, `peak`: write | 0.5x | 4,903 (4,801–4,919) | 500 (488–6,877) | 2,195 (930–12,558) | 15 | not shown: 0.23x, but 0.52x in the best runs |
| | write + flush | 0.5x | 5,820 (5,628–6,320) | 809 (740–10,691) | 4,338 (1,433–25,182) | 30 | not shown: 0.19x, but 0.52x in the best runs |
| | NBD, tmpfs, `commit`: write | 0.5x | 2,281 (1,752–3,758) | 219 (198–3,770) | 532 (527–2,830) | 15 | **met**: 0.41x |
| | write + flush | 0.5x | 1,817 (1,273–2,122) | 292 (274–1,747) | 849 (822–1,000) | 30 | **met**: 0.34x |
| | NBD, disk, `peak-4k`: write | 0.5x | 4,579 (4,579–7,950) | 4,993 (1,241–215,089) | 1,407 (1,097–27,083) | 807 (692–1,057) | missed: 3.5x (p50: 318 against 546) |
| | write + flush | 0.5x | 7,352 (6,554–15,008) | 12,648 (2,437–391,119) | 3,144 (2,484–71,107) | – | missed: 4.0x |
| | NBD, disk, `peak`: write, ms | 0.5x | – | 25 (6.3–2,118) | 494 (11–5,549) | 1.5 (1.5–1.8) | not shown: the disk is at its limit |
| | write + flush, ms | 0.5x | – | 47 (15–2,395) | 836 (45–5,826) | – | not shown |
| | NBD, disk, `commit`: write | 0.5x | 4,579 (3,803–6,509) | 1,046 (966–8,618) | 10,789 (1,343–230,425) | 807 | not shown: 0.10x, but 0.72x in the best runs |
| | write + flush | 0.5x | 5,743 (5,341–10,707) | 1,774 (1,630–12,427) | 12,706 (2,208–122,814) | – | not shown: 0.14x, but 0.74x in the best runs |
| | fio, tmpfs: write | 0.5x | 1,253 (1,204–1,647) | 510 (428–4,293) | 692 (651–11,862) | 15 | missed: 0.74x (p50: 134 against 293) |
| | fio, disk: write | 0.5x | 2,572 (2,507–3,555) | 1,073 (913–1,171) | 1,335 (1,155–10,420) | 791 (502–856) | missed: 0.80x (p50: 383 against 635) |
| T2 | Defaults, tmpfs, `peak-4k` | 0.33x QEMU | 3,516 (2,644–4,178) | 315 (266–592) | 647 (609–5,472) | 15 | missed: 0.49x (p50: 84 against 253) |
| | Defaults, tmpfs, `peak` | 0.33x | 5,599 (5,493–6,042) | 567 (528–1,106) | 2,195 (930–12,558) | 15 | not shown: 0.26x, but 0.57x in the best runs (p50: 103 against 272) |
| | Defaults, disk, `peak-4k` | 1.25x roofline | – | 1,229 (1,198–5,706) | 1,407 (1,097–27,083) | 822 | missed: 1.5x |
| | Defaults, disk, `peak`, ms | 1.25x roofline | – | 89 (68–1,938) | 494 (11–5,549) | 1.6 | missed: the disk is at its limit |
| T3 | Cores of both nodes, NBD, `peak-4k` | 0.5x QEMU | 3.14 (2.60–3.20) | 3.06 (3.03–3.89) | 3.27 (3.23–3.34) | – | missed: 0.94x |
| | the same with defaults | 0.5x | 3.20 (3.18–3.34) | 3.92 (3.49–4.02) | 3.27 (3.23–3.34) | – | missed: 1.20x (`peak`: 5.0 against 4.3) |
| | Idle node, % of a core | 1 | – | 0.90 (0.85–0.90) | – | 0 | **met**; up to 1.9† on a busy host |
| T4 | 4 KiB maximum, NBD, tmpfs, kIOPS | 2x QEMU | 352 (285–354) | 541 (241–554) | 254 (246–260) | – | **met**: 2.13x, on 20 cores against 14 |
| | on disk | 90% of the limit | 22.9 (22.3–25.4) | 37.4 (28.4–48.6) | 30.5 (25.6–38.7) | 55.8 (47.1–57.6) | missed: 67% |
| T5 | 128 KiB, defaults, 40 volumes: cores at 2 GB/s | 3 a node | – | 5.9 + 4.3 | – | 3.0 + 2.9 | missed; the maximum is 5.57 GB/s (3.83–5.88) |
| | one volume, GB/s | 2, on 3 cores | 0.59 (0.53–0.61) | 1.81 (1.59–2.03) | – | 2.0 | missed: 90%, on 2.9 + 2.9 cores |
| | plaintext, vhost-user, GB/s | 2x QEMU | – | 6.48 (4.68–6.83) | 6.05 (3.11–7.40) | – | missed: 1.07x (0.91x over NBD) |
| T6 | Memory with 10,000 large writes outstanding | 256 MiB | – | [End-to-end tests](end-to-end.md) | – | – | **met**† |
| T7 | Quiet guests in `neighbor` | 2x `peak-4k` | – | 1,373 (671–3,326) | – | 315 | missed: 4.4x (1.9x on another VM) |
| | `uniform` | 1.25x `peak-4k` | – | 282 (269–1,488) | – | 315 | **met**: 0.90x |
| T8 | `saturate` with verify, tmpfs, kIOPS | costs under 3% | – | 486 (340–513) | – | 487 (340–512) without | **met** |
| | `peak` with verify, tmpfs | costs under 10% | – | 567 (528–1,106) | – | 547 (537–696) without | **met**: 4%; but 13%† on [smaller VMs](../../docs/reference/verify.md) |
| | `verify run`, and `saturate` on disk | 80% of the read rate; 8% | – | [Verify](../../docs/reference/verify.md) | – | – | **met**† |
| T9 | Stall when the secondary crashes, ms | 200 | – | 37 (37–39) | – | – | **met** |
| | when it is silent, ms | 1,000 | – | 456 (454–533) | – | 500 (timeout) | **met** |
| T10 | Primary crashes: survivor serves, s | 5 | – | 3.08 (3.08–3.10) | – | 3 (timeout) | **met** |
| | old primary in sync, s | 10 | – | 4.79 (4.71–4.81) | – | – | **met** |
| T11 | Idle resync, GB/s | 80% of the limit | – | 3.22 (2.64–3.78) | – | 4.46 (4.14–5.50), mirrored writes | missed: 69% (64–72%) |
| | `peak` during resync | 2x normal | – | 1,458 (987–3,271) | – | 1,318 (674–39,813) | **met**: 1.1x, and 1.5x in the best runs |
| T12 | Reads in `peak`, NBD, tmpfs | QEMU quorum's | 2,462 (2,234–2,851) | 264 (254–4,555) | 1,138 (400–8,569) | – | **met**: 0.23x, and 0.64x in the best runs |
| | 1 MiB reads, fio, GB/s | QEMU quorum's | – | 13.2 (13.0–13.4) | 6.4 (6.1–6.4) | – | **met**†, on 14 cores against 8.5 |

[Separate machines](../../bench/fleet/README.md) has the latency over a real network.

### Against release 0.2.0

Two rows above looked like regressions, so they were run five more times on another VM, alternated, with the final commit. Neither is one. Each of the
three had one slow run on the disk, and the secondary's second worker spins in some runs of both releases.

| `peak-4k` | 0.2.0 (df235e5) | 0.2.1 (6e5bf5b) | QEMU quorum |
|---|---|---|---|
| NBD, disk: write p99, µs | 957 (890–4,989) | 902 (873–5,763) | 1,524 (1,345–11,862) |
| Defaults, tmpfs: write p99, µs | 295 (283–2,521) | 291 (267–307) | 602 (544–642) |
| Defaults, tmpfs: cores | 3.63 (3.05–3.94) | 3.73 (3.06–4.04) | 3.13 (2.95–3.19) |

### Longer runs

| On tmpfs, commit 8662590 | twindisk | QEMU quorum |
|---|---|---|
| fio for 20 s, plaintext: write p50; p99, µs | 140; 477 (449–528), on 3.3 cores | 297; 717 (676–717), on 3.4 |
| `peak` for 60 s, defaults, one run of `make bench`: write p50; p99; p99.9, µs | 114; 631; 2,394, on 3.0 + 2.0 cores | – |

In the second, verify ran and buffers changed in flight. There was no error or wrong read, and a full verify found that the copies match.

### One write, by stage

Mean µs of the writes around each percentile of the server's own latency, under fio's 4 KiB load, in plaintext. The tmpfs columns are medians
of three runs, and the disk columns one run. Commit cddf931 has the trace.

| Stage | tmpfs p50 | tmpfs p99 | Disk p50 | Disk p99 |
|---|---|---|---|---|
| Wait for a worker, receive the request | 12 | 63 | 15 | 58 |
| Lock and digest | 1 | 2 | 1 | 4 |
| Send, until the secondary has the header | 23 | 90 | 28 | 70 |
| Receive and check the payload | 1 | 1 | 2 | 3 |
| The secondary's write | 4 | 6 | 160 | 410 |
| Reply, until the primary has it | 25 | 104 | 36 | 80 |
| In the server, with the rest of the primary's write | 69 | 275 | 266 | 702 |
| As fio sees it, with its own wake-ups and start | 140 | 485 | 350 | 1,630 |

### Why targets are missed

The journal entries have the profiles and the attempts.

- **T1 and T2 on tmpfs.** The tail is the three waits for a worker. A write's turns take about 20 µs on the primary over vhost-user and
  45 µs under fio, of which half to three quarters is in system calls. A third worker on each node, always spinning, brings fio's p99 only to 0.56x QEMU quorum, on 5.8 cores.
  A read, which involves no peer, has a p99 of 285 to 461 µs under fio. See the [event loop](event-loop.md).
- **T1, T2 and T4 on disk.** Two raw copies already have 0.57 to 0.59 times QEMU quorum's p99. The device serves both nodes, and their verify, from one
  queue. `peak-4k` over NBD was worse than QEMU quorum in two rounds of three; at 8662590 it was 0.86x. The cause was not investigated.
- **`peak` on disk** needs about all that this disk delivers, so its p99 varies more than tenfold between runs, and the table's rows run minutes apart. Run directly after each other (ms), the defaults had
  254 (18–369), plaintext NBD 225 (32–531) and QEMU 712 (111–1,518); the defaults beat QEMU in all six rounds. The raw roofline omits the reads.
  Commit a740b23 recorded these runs in [disk I/O](disk-io.md#peak-on-one-shared-disk).
- **T3.** One spinning worker on each node is already 0.6x QEMU quorum. A second worker that sleeps until needed gave 2.2 cores and twice the p99.
  The default chooses latency.
- **T5.** A byte costs each node 1.5 ns with warm caches, which is the whole budget, and 2.5 ns across 40 volumes. See [large writes](large-writes.md).
- **T7** varies tenfold between runs. On another VM with a quiet host, 0.2.1 had 543 µs (392–2,464), alternated with 523 (277–2,798) for 8662590,
  in eight runs each. Both were 1.9 times their `peak-4k`, so no regression shows, and the target has no margin.
- **T8** is in [verify](verify.md). **T11:** resync also reads and digests both copies. It reaches 76 to 93% on 8 vCPUs, and has not been profiled on 32. See [resync](resync.md).

### Latency against load

![Write latency against the achieved rate](latency-load.svg)

`peak-4k` on tmpfs at commit 8662590, with runs of 1 s. twindisk (defaults) sustains 300,000 writes/s and saturates at 360,000; QEMU sustains
200,000 and saturates at 255,000. At 50,000 writes/s twindisk's p99 is the worse one (1,128 against 524 µs), and at 100,000 they are equal.

The point at 50,000 writes/s contains one garbage collection of about 10 ms, which is 1% of a 1 s run; one occurs about every 12 s. Over 10 s, p99 is 376 µs (292–1,523)
against QEMU's 522 (473–4,198), but p99.9 is worse: 2,560 against 1,436 (eight runs each). Commit a740b23 recorded these runs in the [event loop](event-loop.md#the-tail-at-50000-writess).

### Failures at `peak`

| Phase, on tmpfs | Write p99 | Worst stall, ms |
|---|---|---|
| In sync | 1,318 µs (674–39,813) | 11 (6–72) |
| 3 s in which the secondary crashes | 6.7 ms (6.6–8.4) | 37 (37–39) |
| 3 s in which it falls silent | 424 ms (423–498) | 456 (454–533) |
| Degraded | 174 µs (155–213) | 2 (1–3) |
| Resync | 1,458 µs (987–3,271) | 21 (12–30) |
| The primary crashes (guests skip the arrivals that they missed) | 1.4 ms (1.1–1.9) | 3,187 (3,149–3,195) |

The host was busy during parts of the second and third runs. The full verify after each run found no divergence.

### Other sizes

Commit 8662590 with TLS, on tmpfs. Latencies are the write p50 / p99 in µs.

| Case | twindisk | QEMU quorum |
|---|---|---|
| `peak-4k` on 1 volume | 64 / 312, on 2.0 cores | 177 / 746, on 1.4 |
| `peak-4k` on 400 volumes | 128 / 470, on 4.1 cores | 312 / 742, on 4.3 |
| `peak-4k` with both nodes and the load on 2 cores | 1,509 / 6,255 | 10,445 / 43,090 |
| 512 B writes at 20,000/s (fio) | 159 / 510 | 469 / 1,106 |
| 32 MiB writes on 4 volumes (fio) | 2.1 GB/s | 1.4 GB/s |
| `cluster up`, which creates 40 volumes | 1.26 s | |
| `status` | 26 ms | |
| `volume create`: 100 GiB sparse; 1 GiB allocated | 36 ms; 0.68 s | |
| `volume import` of 1 GiB | 2.2 s (1.8–5.6) | |

In a fresh node's first 3 s, fio's p99 is 1.2 to 1.4 ms, probably in part from a garbage collection (recorded in commit a740b23). QEMU's was 0.7 ms in earlier runs.

### What stored checksums cost

This table compares the defaults with a build that neither stores nor checks checksums, and with a 1 MiB cache in place
of 128 MiB, which stands in for a cold one. Runs are of commit d7d5ae0 and last 3 s, alternated three times, with TLS over vhost-user; the host was busy during
the first. Cells are the median and the range.

| Load | Measure | Default | Without checksums | 1 MiB cache |
|---|---|---|---|---|
| `peak`, tmpfs | write p99, µs | 683 (577 to 1,666) | 953 (734 to 2,818) | 795 (676 to 796) |
| `peak`, tmpfs | read p99, µs | 315 (238 to 861) | 438 (311 to 1,445) | 330 (294 to 354) |
| `peak`, tmpfs | primary's private memory, MiB | 85 | 102 | 98 |
| `uniform`, tmpfs | write p99, µs | 372 (356 to 1,552) | 611 (532 to 879) | 565 (445 to 1,068) |
| `saturate`, tmpfs | thousand writes/s | 501 (458 to 510) | 503 (417 to 527) | not run |
| `uniform`, disk | write p99, µs | 1,487 (1,476 to 1,722) | 1,818 (1,289 to 2,431) | overloaded |
| `uniform`, disk | primary's disk writes, MB | 605 | 612 | 2,603 (one run, another machine) |

With the default cache no cost shows, but these runs touch at most 1 GiB, whose checksums all stay in memory. The build without
checksums is not a clean control either: continuous verify still runs there, and finds every checksum missing.

The cost appears when the cache is too small for the blocks being written. With 1 MiB, `uniform` on disk did not finish within the
time limit in three runs, and in a fourth it held 12,500 of 20,000 writes/s. Do not lower `checksum_cache_size` on a busy pair.
[The journal](checksum-table.md) has the table's I/O per write over whole disks, from a simulated file.
