# Shards

## Problem

A 4 KiB write costs about 135 µs of CPU on both nodes together, most of it polling, and the target is half of QEMU quorum's p99 on half its CPU.
A prototype without bookkeeping reached that with one thread and one connection per node.

The first attempt measured slower and was removed. [The second](#the-second-attempt) is in use.

## The first attempt

Commit a826d8a has the variant, and the next commit removes it. The simulator passes on it. Its unit and end-to-end tests passed before its last rebase.

- Eight shards, each with a fixed set of volumes, one AIO context and one replication connection. Frames carry a volume ID, and a turn ends with one send.
- Each worker thread has its own epoll instance. All shards start on one worker. A worker sheds whole shards above a load of 0.75 cores,
  and returns them below 0.6. No loop moves per event, and the watchdog is gone.
- The control loop has its own thread.
- A busy primary polls, and the secondary sleeps. `TUNE_` variables select the other policies.
- In the second run, verify's reads and digests also left the shard's thread.

### Measurements

40 volumes on tmpfs, defaults, 32 vCPUs. **Each cell is one run of 5 s**, so only large differences count. Latencies are p50 / p99 / p99.9 in µs,
and cores are primary + secondary. These are the rounds in which the host was quiet; in the others, every system's p99 reached milliseconds.

| System | `peak-4k` | Cores | `peak` | Cores |
|---|---|---|---|---|
| QEMU quorum | 208 / 492 / 690 | 1.76 + 1.10 | 257 / 858 / 1,438 | 2.64 + 1.53 |
| 2fc8806 | 58 / 204 / 306 | 2.01 + 1.03 | 92 / 552 / 2,404 | 2.56 + 2.00 |
| Shards, the secondary sleeps | 118 / 790 / 2,425 | 1.75 + 0.65 | 213 / 4,131 / 14,172 | 2.04 + 0.98 |
| and it wakes on its own CPU (`TUNE_PIN=1`) | 106 / 449 / 3,250 | 1.19 + 0.67 | 187 / 1,478 / 4,923 | 2.24 + 1.14 |
| and one shard (`TUNE_SHARDS=1`) | 124 / 575 / 2,771 | 1.04 + 0.55 | 686 / 29,917 / 43,778 | 1.05 + 0.74 |
| and splits at 0.5 cores | 119 / 554 / 2,136 | 2.01 + 0.79 | 187 / 1,241 / 2,882 | 3.36 + 1.15 |
| Shards, both poll (`TUNE_POLL=1`) | 65 / 415 / 1,661 | 1.07 + 1.03 | 132 / 1,087 / 3,916 | 2.07 + 1.77 |

The shard rows include the write log, and 2fc8806 does not. A second run, on a busy host, compared them with the log on both sides, both nodes polling, and verify off the shard:
`peak` had a p99 of 1,228 and 1,482 µs against 831 and 622, on about the same cores. `peak-4k` was too disturbed to show whether moving verify helps.

### Why it lost

- **One thread is too busy.** A write takes the primary's thread about 30 µs, which is 60% of a core at 20,000 writes/s, so any long turn leaves a queue
  that drains slowly. In a profile of the primary, `sendmsg` is 18%, the guest's eventfd 6%, the tmpfs write 6%, TLS reads 6%, verify 7% and the log's bookkeeping with
  the checksum table 3.5%. The prototype's thread is about half as busy.
- **Long turns.** On a slower VM, about 45 turns a second of verify and 130 sends a second took over 100 µs. The sends probably woke the sleeping secondary on the sender's CPU.
- **A sleeping secondary adds about 50 µs** to the median on these VMs, which is a quarter of the whole p99 target.
- **Large writes block their shard.** Two workers that share all loops serve the next small write elsewhere. Two fixed workers cannot.

It also has two faults. With verify off, `peak` collapsed to a p99 of 0.6 to 1.4 s in both runs, probably because the balancer left a worker saturated.
And `io_submit` blocks on a frozen file system, which stops every shard of that worker.

The shared workers stayed, because p99 comes before CPU. The wrong guess was that fewer threads and connections would make a write cheap enough.
The order must be the reverse: first halve a write's cost on the loop, and then use one thread.

## The second attempt

It keeps the first one's shards and multiplexed links, and runs them on shared workers. Commit 6c992d3 has the variants as `TUNE_` variables, and the tracing.
Unless stated, **each figure is one run of 3 to 5 s** on tmpfs, as p50 / p99 / p99.9 in µs. One configuration varied by a factor of two between runs,
so the gains by themselves are indications. Only the last table is a measurement.

### What each change gained

| Change | Without | With | Kept |
|---|---|---|---|
| Shards, timers fired by the workers, verify in steps, reused coroutines; `peak` p99 | 805; 588 | 542; 622 | yes |
| Lanes for every payload from 64 KiB; `peak` p99 | 542; 622 | 429; 458 | yes, while a worker is spare |
| The same from 128 KiB; from 32 KiB | | 479; 495 and 533 | no |
| A turn may send 256 KiB, so a whole request; `peak` p99 | 542; 622 | 498; 510 | yes |
| A send for each 32 KiB instead of 64; `peak` p99 | 542; 622 | 553; 576 | no |
| A loop waits 15 or 40 µs for its own worker, against 0; `peak` p99 | 653 | 817 and 856 | 3 µs |
| Rescheduling without waking a thread; one worker, `peak-4k` p99.9 | 2,384; 2,365; 2,990 | 1,775; 399; 668 | yes |
| Verify only in idle moments; `peak` p99 on a busy host | 622; 570 | 907; 500 | yes, without a gain shown |
| Every spinning worker polls; `peak` p99 and p99.9 | 519; 413; 421 and 2,277; 1,499; 1,409 | 420; 392; 404 and 2,050; 839; 828 | yes |
| No garbage collection, as a bound on what less garbage gains; `peak` p99.9 | 2,050; 839; 828 | 618; 557; 491 | verify now reuses its memory |
| The secondary sleeps under light load; its cores at 2,000 writes/s | 0.39 | 0.23, with no longer p99 | yes |
| Huge pages for the heap; user time per write in a profile | 36; 38 µs | 36; 33 µs | no |

- **`runtime.Gosched` was a stall.** A worker must pass through Go's scheduler every 10 ms. `Gosched` wakes a thread, which this kernel puts on the waker's CPU: 167 of about 250 calls took over 50 µs,
  and 112 µs on average. `runtime.goyield` wakes none. It needs `go:linkname`, which the runtime permits for it. No exported call does the same.
- **Any wake-up from a worker costs the same.** At a fixed read rate, verify planned 1 GiB at a time, so on sparse volumes each chunk woke the control loop and two threads. Its windows are now ten minutes long.
  The control loop stays on the shared workers for that reason.
- **A poller that lost its CPU stopped the node,** because the other workers waited for their turn to poll.
- **`crypto/tls` still allocates** 24 bytes for each read of the socket, and nothing outside it can prevent that.

### How many shards

| Shards | `peak` p99, with lanes | `peak-4k` p99 on one worker | `peak-4k` p99 on two | Quiet guests' p99 in `neighbor` |
|---|---|---|---|---|
| 1 | | 315 | | |
| 2 | 1,646 | | | |
| 4 | 971 | 436 | | |
| 8 | 495 | 568 | | |
| 16 | 420; 559 | | 170; 169 | 1,427 |
| 64, so one for each of the 40 volumes | 527 | | 150; 168 | 171 |

Few shards help only a single worker, which then batches its sends. They hurt everything else: a large write blocks its shard, and the one or two guests that share a noisy guest's shard
are more than 1% of the quiet writes. So there are 64, and a usual pair has in effect a connection per volume again. Sharing only bounds a large pair's connections and AIO contexts.
The wrong guess was that a connection per volume was the main cost.

### p99 against cores, at `peak-4k` on a quiet host

| Workers on primary + secondary | p99 | Cores |
|---|---|---|
| QEMU quorum | 605; 610 | 3.15 |
| The prototype: one polls, one sleeps | 238; 205; 266; 240; 223 | 1.5 |
| One polls, one sleeps, one shard | 765; 553; 447; 513 | 1.65 |
| 1 + 1, both poll | 340; 338; 316; 279 | 2.0 |
| The same without verify | 219; 234; 448 | 2.0 |
| **2 + 1** (the default) | 217 (172 to 235, three runs of 20 s) | 3.0 |
| 2 + 2 | 165; 154; 158 | 3.5 to 4.2 |

On a busy host the sleeping prototype had 2,148 to 7,266, the polling one 243 to 935, and QEMU 2,986 to 4,235.

Half QEMU's CPU allows one polling thread for both nodes, and the prototype only just meets the target with that. Waking the secondary raises the primary's load from 0.54 to 0.68 cores, where the prototype has 0.51, and the queue does the rest.
**Meeting it needs about 8 µs less per write on the primary, and one shared connection while a single worker runs.** The profile has no large item left to remove: after the system calls and the cipher, the largest is the
checksum table at 3%, and the rest is one cache miss in each of about fifty per-volume objects. Not built: pools of requests for each shard, and links that join while their shards share a worker.

### Result

Commit ea8bf75, medians and ranges of three alternated runs of 20 s:

| | `peak-4k` p99 | p99.9 | Cores | `peak` p99 | p99.9 | Cores |
|---|---|---|---|---|---|---|
| QEMU quorum | 541 (538 to 567) | 899 | 2.99 | 856 (848 to 869) | 1,424 | 4.29 |
| 2fc8806, without a write log | 253 (233 to 275) | 672 | 3.08 | 587 (570 to 918) | 4,129 | 4.99 |
| Shards | 217 (172 to 235) | 380 | 3.02 | 438 (406 to 540) | 934 | 5.00 |

On disk the host was busy. In the best of three runs, 2fc8806 had a `peak-4k` p99 of 798 against 2,001, and a `peak` p99 of 2,063 against 1,874. One quiet run of each, with 16 shards, gave 664 against 840,
and a write-plus-flush p99 of 1,364 against 1,768. A degraded write's p99 was 1,650 against 5,554 there.
