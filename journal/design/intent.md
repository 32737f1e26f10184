# Intent regions

## Problem

A region's intent bit must be durable before the first write to it. With a fixed region size, a cold start waits for one bitmap write per region:
8,000 for 4 TB at 512 MiB. Larger regions wait less often, and make more data suspect after both nodes crash.

## Design

Each miss within a second of the previous one marks twice as many regions, so a volume is covered after about eight. A bit is cleared after 5 to 10 minutes
without a write. Loads that spread over the whole disk end up marking all of it under any policy, and the bitmap then only says that the volume was in
use. After both nodes crash, such volumes are compared in full, beside guest I/O.

## Measurements

`uniform` on 40 sparse volumes of 100 GB, on the ext4 disk of a 32-vCPU AMD EPYC VM, which both copies share. The variants were switches in one binary, and alternated.
The host was busy, and the third run is from another VM, so the tails say little. Latencies are in µs.

```sh
env SECONDS=2 bench/measure.sh tls vhost-user disk uniform --touched 1GiB --rate 4000 --prefill=false --warmup 0s   # cold
env SECONDS=3 bench/measure.sh tls vhost-user disk uniform --touched 1GiB --rate 4000 --warmup 500ms                # warm
```

| Cold start | Write p50 | p99 |
|---|---|---|
| 512 MiB, doubling (kept) | 587; 589; 607 | 2,720; 13,591; 2,658 |
| 512 MiB, no widening | 972; 1,031; 1,014 | 5,018; 4,184; 6,042 |
| 512 MiB, widening 16-fold | 547; 550; 573 | 1,722; 2,271; 8,675 |
| 64 MiB, doubling | 540; 558; 567 | 16,146; 3,066; 9,740 |
| 4 GiB, doubling | 542; 570; 563 | 7,832; 5,849; 14,942 |

Widening takes 40% off the median. With it the region size does not matter: smaller and larger regions measure alike, so the differences of 4 to 8% from the default are
probably the order of the runs. Faster widening is within that too, and would mark 128 GiB after three misses, so nothing changed.

| Warm, two runs only | Write p50 | p99 | Cores |
|---|---|---|---|
| Clearing every 5 minutes (kept) | 245; 840 | 913; 29,426 | 1.3 + 1.0; 1.0 + 0.7 |
| Clearing every second | 314; 260 | 15,942; 1,695 | 1.7 + 1.2; 1.6 + 1.1 |

The disk stalled in one run of each, so this shows no winner in latency. Each clearing syncs the image and stores the checksums, and frequent clearing took more CPU.

At the profile's full 20,000 writes/s a cold start is overloaded under every policy, because each write allocates blocks in a sparse file: all five held 15,000 to 17,000
writes/s, with a p99 of 0.5 to 0.95 s (one or two runs each). The bitmap is not what limits that case.
