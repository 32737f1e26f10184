# The stalls behind p99.9

## Problem

On tmpfs the write p99.9 was 6 to 12 ms in [most runs of format 5](cost-of-format-5.md), and 13 ms in one run of three of 0.4.0. The suspect was the checkpoint at half a ring.

## Method

A throwaway patch logged each callback of over 250 µs, each checkpoint and each garbage collection, on the clock of `twindisk-guest --slow-threshold 1ms`. A script grouped the slow writes
into episodes, and listed the events and the samples of `perf record -a -g -k monotonic` within each. All figures are single runs on an otherwise idle VM with 32 vCPUs of an AMD EPYC, in µs.
Runs that lost over 0.1 cores to other machines showed nothing but that loss, and are left out.

| Cause | Evidence | Fix |
|---|---|---|
| `khugepaged` collapses the heap | One episode of 42 to 70 ms in 5 of 6 runs, with every worker blocked. 25 of its 32 samples are in `collapse_huge_page`. The copy is that slow because the VM's host first has to supply the page | The start collapses the heap once, and withdraws `MADV_HUGEPAGE` |
| Garbage collections | 3 to 6 ms each with 40 volumes, and 12 to 22 ms at 100,000 writes/s. The node allocated 6.5 MB/s, and 25 MB/s at that rate | A commit reuses one buffer. A listing of extents reuses its 28 KB |
| The checkpoint itself | Episodes of at most 1.6 ms. It woke three threads for each volume, and took 30 to 50 ms in all | A small commit stays on the volume's loop, and a large one yields after each 16 KiB |

**The suspect was mostly innocent:** a checkpoint hurt through its garbage, and the largest stall was in 0.4.0 too.

## Each change by itself

| `peak-4k`, 40 volumes, 12 to 15 s | p99 | p99.9 | Longest | Garbage, MB/s | A checkpoint, ms |
|---|---|---|---|---|---|
| Before | 702 | 58,950 | 70,254 | 6.5 | 30 to 50 |
| Commits without garbage or threads | 461; 453 | 27,853; 52,003 | 43,844; 68,682 | 1.3 to 3 | 5 to 7 |
| And no `khugepaged` | 402 | 675 | 1,896 | | 3 |

`peak` had a p99.9 of 26,329 before the last change, and 678 after it.

## With logged payloads

| Finding, in single runs of 8 to 15 s | Fix |
|---|---|
| `khugepaged` stalled one of 12 nodes again, for 40 ms. The advice was withdrawn up to the last step of the prefault, which can reuse collected memory far below the others. That cause is read from the code | It is withdrawn up to the highest step |
| A new volume marked all 2³² possible blocks as mapped, in 2.5 MB. 200 volumes took 807 MiB, and 169 after the fix | Only its own blocks |
| Garbage rose to 5.8 MB/s in `peak`, and to 12 to 15 MB/s with 200 volumes. Collections caused the longest episodes: 4 to 8 ms with 20,000 writes/s, and 22 to 37 ms with 50,000 or more | The write-back's lists, gathered writes and heartbeats make little now. Their gains were not measured separately |

**Still open.** A collection stalls the guests for its whole mark phase, each time in a callback that allocates, so probably in an assist. It comes once for about 100 MB of garbage.
On private disks, eight episodes of 3 to 7 ms in 12 s matched no event of either node, and are not traced.

## Ten minutes at 100,000 writes/s

Commit 3e04df95, T16's `peak-4k`, one run on an otherwise idle 32-vCPU AMD EPYC VM, with `perf record` at 249 Hz and `GODEBUG=gctrace=1`. The rate held, and the copies matched.
The write p50 was 359, the p99 2,394 and the p99.9 7,623, on 3.45 + 2.67 cores. The p99s of its twenty intervals were:

5,537; 1,703; 1,409; 1,056; 741; 1,343; 888; 995; 679; 753; 1,392; 3,244; 3,047; 3,194; 2,916; 3,227; 1,187; 1,056; 790; 823.

137,655 requests took over 5 ms, in 712 episodes. A flush counts from the arrival of its write.

| Cause | Episodes | Requests | Longest, ms | Evidence |
|---|---|---|---|---|
| Garbage collections: 13 on the primary and 9 on the secondary, of 7 to 20 ms each | 26 | 34% | 46 | The times match. Nine of the ten longest episodes are these. In an earlier trace the workers were in write barriers, and waited up to 3 ms after each preemption |
| The host withheld CPU time | 11 of the 16 longest others | | 32 | 10 to 210 ms of steal time around each, ten of them in the first half minute |
| Unknown | The other 5 of those 16 | | 27 | No worker was blocked: the samples are spread over the ordinary work of four or five workers |

In the intervals with a p99 of 3 ms, the p50 and the cores rose too, without steal time. So the same work was slower then, probably because other tenants shared the cores or their caches. The VM cannot observe that.
The 670 shorter episodes were not examined. In a shorter run, one episode of 34 ms had turns of 6 ms in `clear_page_erms`, on memory that the process touched for the first time, and a checkpoint's turns of up to 9 ms on the secondary.

A second run, of commit 58a56750 and without a profiler, held its rate too: 435, 1,792 and 5,272, on 3.56 + 2.75 cores. Its intervals had these p99s, and the host withheld 0.03 to 0.08 cores in the four around 3,000:

1,294; 802; 1,097; 942; 888; 999; 1,310; 1,064; 950; 1,089; 1,130; 1,138; 1,376; 1,015; 1,605; 2,867; 3,686; 3,096; 3,063; 1,859.

Of its 77,169 requests over 5 ms, half met one of 21 collections, and took up to 35 ms. The longest of the 494 other episodes took 37 ms, and the next 23. They were not traced.
`peak` at 50,000 writes/s followed each run, for 60 and 40 s. Its p99 was 702 on 4.3 + 2.9 cores, and 1,402 on 5.1 + 3.1.

**A collection still stalls the guests,** about twice a minute at this rate. The garbage is 2 to 3 MB/s on each node: `crypto/tls`, the heartbeat's report, aligned buffers and checkpoints. Go forces a cycle every two minutes, so removing all of it would only about halve their number.

## Rejected

| Option | Why |
|---|---|
| Encode a commit straight into its sectors | Each sector holds the hash of the whole content. Without that, two attempts with one generation are harder to tell apart, and one reused buffer costs as little |
| `sync.Pool` for that buffer | It keeps one for each CPU, and a base can take megabytes |
| No huge pages for the heap | They save a fifth of a write's bookkeeping with [many volumes](cheaper-write.md) |
