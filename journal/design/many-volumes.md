# 200 volumes at 100,000 writes/s

## Problem

The next servers have 200 volumes of 150 GB, and peaks of 100,000 writes/s beside verify at 350 MB/s. The goal is a p99 of 1 ms on 4 cores for each node. The plan was to shard the log and the link if one of them is the limit.

## Measurements

Single runs of 5 to 10 s on tmpfs, on an otherwise idle VM with 32 vCPUs of an AMD EPYC, with 2 or 4 GiB touched. Latencies are in µs, and cores are primary + secondary. Every run held its rate.

| State | Load | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|---|
| The base path | `peak-4k`, 100,000/s | 419 | 7,676 | 26,034 | 5.2 + 3.1 |
| [Checkpoints without garbage](stalls.md) | The same | 384; 423; 455 | 1,108; 1,370; 1,449 | 25,838; 5,296; 11,067 | 5.3 + 3.0 |
| Logged payloads, as first built | The same | 440 | 2,509 | 18,022 | 6.7 + 3.9 |
| | `peak`, 50,000/s | 273 | 5,247 | 20,791 | 6.1 + 3.6 |
| Checkpoints without garbage | `peak-4k`, 20,000/s, 200 volumes | 113 | 383 | 1,210 | 1.1 + 1.0 |
| | The same on 40 volumes | 119; 105 | 461; 453 | | 1.1 + 1.0 |

[The performance page](../../docs/performance.md) has later, alternated runs with 8 GiB touched: a p99 of 2.3 to 6.8 ms on 9.6 cores, against 0.4.0's 3.3 to 5.9 ms on 7.5. **So the payload path costs time at this rate on tmpfs,** as far as single runs can show.
Writing through at high load was not tried.

## Neither the log nor the link is the limit

In a profile of the primary at 100,000 writes/s, appending to the log takes 0.7% of the time, and the cipher 2%. The largest item is the spin lock, at 17.6%, with the event loops' group as its caller in most sampled stalls.
Then come copies (4.9%), prefetching (3.6%) and the clock (3.2%). A closed loop on 40 volumes reached 406,000 writes/s through one log and one link, against 478,000 for 0.4.0. So nothing is sharded.
The next step is one ready queue for each worker.

The limit that these runs cannot reach is [the checksum table's write-back](checksum-table.md#the-budget-for-30-tb), which would have moved 1 GB/s with the former cache.

## Creating volumes

Each creation compared every recorded identity with every image, which a map by inode now avoids. It still encodes, sends and stores the whole catalog, and examines every image.
On a busy host, 400 volumes took 25 s before that change, and 700 took 47 s after it; no size was timed with both. A catalog of deltas was not built, since one creation takes about 0.1 s at that size.

## Other rows against 0.4.0

One run each of 3 to 8 s on the same VM, on the base path.

| Row | This version | 0.4.0 |
|---|---|---|
| `peak` at 2,000 writes/s: p99; cores | 760; 0.66 | 849; 0.57 |
| Quiet guests' p99 in `neighbor`; in `burst` | 429; 553 | 363; 809 |
| 4 KiB reads: p99 | 139 | 132 |
| Reads/s of one volume, on one queue; on four | 205,000; 203,000 | 234,000; 214,000 |
| First writes all over 40 sparse volumes: p99; p99.9 | 319; 476 | 440; 744 |
| The same on one of 4 TB, at 5,000/s | 415; 731 | 485; 2,124 |
| `full` on 16 GB with a cache of 1 MiB: p99 | 561, against 465 to 648 for `peak` | |
| `peak` with verify, and without: p99 | 518 and 466; 648 and 671 | |
| `saturate` with verify, and without: writes/s | 406,000 and 424,000 | |

Reads on one volume are bound by its one event loop, and 12% of that was [the search of the runs](checksum-table.md#searching-the-runs). The profile at 2,000 writes/s is flat.
A scan still reads the holes of a volume that has lost its checksums: each such block needs table C's verdict and a report, and a shortcut would be a second decision beside that table.
