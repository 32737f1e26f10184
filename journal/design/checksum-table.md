# Storing a checksum per block

## Problem

4 TB needs a 4 GB table, and the memory budget is 128 MiB. Hot blocks are spread over the whole disks, so
nearly every distinct block is on its own table page. A clean shutdown must flush the table within a second.

## Options

1. **Page cache**: whole pages, CLOCK replacement, a read per miss and a write per dirty eviction. Commit
   `09d7851`, `internal/checksum/pagecache_test.go`. It was built as a prototype with only the update and lookup
   paths, without locks or crash handling, which favors it.
2. **Runs**: updates stay in memory at 8 bytes each, sorted per segment of 32 pages, and answer lookups. Under
   memory pressure a large segment is merged with one read and one write. Stored sums are cached in lines of 32.

## Measurements

`go test -run '^$' -bench Cost -benchtime 1x ./internal/checksum` at that commit: 40 full volumes of 100 GB, one
read per two writes, and a simulated file that completes at once. `peak` here is Zipf 1.1, with half the load on
four volumes and 40% of requests spanning 2 to 20 blocks. Cold is the first 1.2 million writes; warm is 4.8
million writes after 13.2 million.

The three runs of each variant ran at the same time on a 32-vCPU AMD EPYC VM with a load average near 50. Counts
are deterministic. Times are ranges, inflated by that load.

| Load | Design | Reads per write | Writes per write | Bytes per write | Lookups that wait | Set, µs | Lookup, µs | Heap, MiB |
|---|---|---|---|---|---|---|---|---|
| peak, cold | page cache | 0.618 | 0.411 | 4,213 | 41% | 1.9–2.2 | 2.0–2.3 | 141 |
| | runs | 0.175 | 0 | 718 | 35% | 1.0–1.1 | 1.4–1.6 | 77 |
| peak, warm | page cache | 0.612 | 0.427 | 4,256 | 41% | 1.5 | 1.5 | 142 |
| | runs | 0.147 | 0.0036 | 1,523 | 29% | 1.2–1.4 | 1.5–1.7 | 120 |
| uniform, cold | page cache | 1.449 | 0.958 | 9,861 | 97% | 2.2 | 2.1–2.3 | 141 |
| | runs | 0.497 | 0 | 2,034 | 99% | 1.1–1.2 | 2.1–2.2 | 67 |
| uniform, warm | page cache | 1.449 | 0.977 | 9,936 | 97% | 1.7 | 1.7 | 142–145 |
| | runs | 0.495 | 0.0018 | 2,502 | 99% | 1.5–1.6 | 2.0–2.1 | 120 |

Warm, runs also spend 0.5 µs (peak) or 1.0 µs (uniform) per write in callbacks, against 0.3 and 0.5 µs, and 0.3
to 0.6 µs merging outside the loop. Their callbacks' p99.9 was 48 to 104 µs, against 1 to 5 µs. The longest
callback was 4 to 22 ms for both designs. That is probably preemption, so this run does not establish the true
maximum. Flushing all 40 tables produced 59 MiB of summaries in 0.13 to 0.20 s on one thread, without storing them.

## Decision

Runs. They need 6.9 times fewer operations on warm `peak` and 4.9 times fewer on `uniform`, and over 100 times
fewer writes, at a similar CPU cost before counting system calls. Nearly all remaining I/O is one page read per
guest read of a cold block, which no 128 MiB cache avoids on `uniform`. The effect on guests' p99 was not measured here.

## What changed on the way

- **Flush by write-back** was rejected by arithmetic: pending runs touch nearly every page, so a flush would
  read and write 4 GB. The summary holds the runs instead, and is large as a result.
- **A page's CRC in the summary** would detect lost writes too, but after a crash it would discard every page
  written since the flush. A minimum generation accepts those pages and still rejects older ones.
- **`FillUnknown` on a stored page** is deferred, and must be cancelled if the page loses entries meanwhile. The
  first version cancelled it whenever the page was newer than the summary. The model test showed that this also
  happens after a clean restart, if a write-back overlaps the last flush. Pages now record their origin generation.
  At first a page that had been uniform got a new origin too, so two write-backs after the last summary cancelled it again. Now only a loss sets the origin.

## Batched insertions

On the flat worker, `Table.replaceRuns` was the largest function of the product in a profile of `peak-4k`. An insertion loads the segment's pointer, the segment, and two or three lines of its runs, each of which depends
on the one before and misses the cache. Go has no prefetch instruction, but the processor overlaps independent loads. So updates of one or two blocks wait in a batch of 16, and three loops load each level for the whole batch first.

| µs of package `checksum` per write (`perf`, 4 s, one run each, a busy host) | Primary | Secondary |
|---|---|---|
| Insert at once | 2.52 | 2.40 |
| Batches of 16 | 1.31 | 1.15 |

Every other access scans the batch's 16 indexes, one cache line, and applies it only if they overlap.

## Searching the runs

With reads on one volume, the search of a segment's runs took 12% of the node's time, since each probe of a bisection missed the cache. The search now starts where evenly spread runs would have the block,
and doubles its steps from there, so clustered runs cost at most twice the probes. A batch then loads only the three lines around that place, instead of eight all over the array.

| ns, on 6 million random runs in 4 TB (a throwaway benchmark, alternated on a busy host) | Lookup | Overwrite of 5 blocks | Overwrite of 1 block |
|---|---|---|---|
| Bisection | 1,616; 1,332 | 1,939; 1,650 | 771; 1,006; 840 |
| From the estimate | 1,111; 941 | 1,517; 1,317 | 692; 747; 787 |
| And the batch loads those lines | | | 290; 318; 412 |

## The budget for 30 TB

A write-back costs 520 KB of I/O however few runs it stores, so the cost of a write follows the memory for each segment. `BenchmarkCost` has 4 TB with a cache of 128 MiB,
and with one of 17 MiB, which stands for 30 TB with 128 MiB. The counts are deterministic, and include the page reads of one guest read for two writes.

| Warm | Cache for each TB | Table writes for each guest write | Bytes read and written for each guest write |
|---|---|---|---|
| `peak` | 32 MiB | 0.0056 | 2,007 |
| `peak` | 4.3 MiB | 0.0586 | 13,798 |
| `uniform` | 32 MiB | 0.0037 | 2,986 |
| `uniform` | 4.3 MiB | 0.0333 | 10,680 |

At 100,000 uniform writes/s, the fixed budget would move 1.07 GB/s beside 0.4 GB/s of guests' writes. The benchmark's row T16 cannot show that, since its 8 GiB of touched blocks fit the runs.
So the default now keeps 2 KiB of runs for each segment: 440 MiB for 30 TB, on servers that hold 200 VMs. The cache of stored sums stays at 32 MiB, since a miss only adds a read of 4 KiB beside the guest's own.
Smaller segments would not help, because 68 random runs already touch nearly all of 32 pages.
