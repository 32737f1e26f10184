# Keeping other work away from the worker

## Problem

The [background commit](background-commit.md) took 0.5% of the CPU time, but raised the write p99 by 3 to 14% on tmpfs. The p99.9 of `peak` was twice QEMU's. Both varied widely between equal runs.

Latencies are in µs. The machine is an otherwise idle 32-vCPU AMD EPYC VM with Linux 7.3, and a fresh one for each series. One build's p50 at `peak-4k` ranged from 67 to 126 between runs,
so variants were switched within a run, in slots of 100 or 200 ms. The switches were throwaway patches, and were not committed.

## What traces showed

`perf record -e sched:sched_switch,sched:sched_wakeup` was matched with the guests' `--slow-threshold` list. `runtime/trace` showed the Go scheduler.

| Cause | Evidence |
|---|---|
| A warm thread was pinned to a random CPU that was not its own node's worker's. That could be the other node's, or a guest's | From reading the code. It fits the runs that were good or bad as a whole |
| The runtime's threads were not placed at all | Workers waited for them, and for each other, while other CPUs were idle |
| The loop devices' kernel threads wake on the worker's CPU | They waited behind a worker for 4% of the time, 200 to 300 µs at once. That is the interval at which it yielded |
| A garbage collection stops each worker several times | For 0.4 to 1.4 ms each: in both pauses, and while a preempted goroutine holds the group's mutex |

Most slow writes had none of these causes. They were probably queued behind other writes, on a worker that is busy for most of the time.

## Placement

| Option | Result |
|---|---|
| Lock each worker to a pinned thread | Not built. A locked thread cannot resume a coroutine, and that was the reason for a system call in each resumption |
| Exclude only the node's own workers' CPUs from its other threads | Not built. They would still wake on another process's poller |
| Read each CPU's load from `/proc/stat`, reserve a quiet one for each worker, and give all other threads the remaining quiet ones | **Chosen** |
| Also give each of those threads only one or three of the CPUs | The typical forced collection stalls as long, though the worst of two short runs was better: a p99 of 3,536 against 9,748. Not kept |
| A displaced worker keeps its CPU | `peak` on loop devices: p99 1,871 against 1,363. `peak-4k`: 522 against 725. Not kept |

It replaced the pin with its table of locked threads, `UnpinThread`, the workers' list of CPUs, and the sampling of `/proc/loadavg` with its two constants. It has four constants of its own.
A reserved CPU follows the worker's goroutine from thread to thread, which happens about five times a second on tmpfs.

**The first version made collections worse,** up to 20 ms. A new thread inherits its creator's affinity, and the first collection under load created dozens from the worker's. The node now creates them at its start.

The placement's gain by itself is not established. In two alternated pairs of runs, `peak` had a p99 of 545 and 596 before, and 1,014 and 449 with that first version.
At 2,000 writes/s it took 0.58 and 0.56 cores against 0.63 and 0.61.

Two alternated runs of 3 s on a busy machine, with `peak-4k` at 8,000 or 10,000 writes/s, show no loss beyond the noise:

| p99 | 1f42cd0 | 182b0f6 |
|---|---|---|
| Nodes and guests on two CPUs | 2,265; 1,683 | 1,624; 1,700 |
| Beside 16 spinning processes | 7,950; 239 | 3,838; 287 |
| Beside 32 | 238,682; 35,357 | 101,843; 30,933 |

## Yielding

| p99 with a yield every | 200 µs | 40 µs | 8 µs |
|---|---|---|---|
| `peak-4k` on loop devices, three runs | 1,048; 1,258; 1,213 | 659; 771; 725 | 646; 845 |
| `peak` on loop devices | 1,363 | 1,013 | |
| `peak-4k` on tmpfs, two runs | 232; 217 | 261; 200 | 312 |
| `peak` on tmpfs | 464 | 458 | |

40 µs is kept. The earlier choice of 200 had been measured only on tmpfs. Yielding also between turns, every 100 µs, gained nothing: 2,189 against 1,500 for `peak`, and 990 against 945 for `peak-4k`.

## Garbage

| Source | Before | Change |
|---|---|---|
| `crypto/tls` allocates 24 bytes in each read of the connection | 0.9 to 1.2 MB/s | The read that finds no input is skipped. The others cannot be avoided through its API |
| A scan's buffers of 1 MiB, of which `sync.Pool` kept one for each P | 7 to 9 MB in 20 s | A shared free list comes first |
| The group log's records grew by `append` | 6 to 8 MB, once | Allocated at their size |
| Snapshots, with an oversized summary and two copies | 0.9 MB/s at `peak` | A closer estimate, and one copy |

**Garbage is not zero.** A fresh node still collects once in its first 20 s, mostly because of its start. The rate in the steady state was not measured again.
A forced collection in each slot gives a p99 of about 3,500. `GOMAXPROCS` of 8 instead of 46 did not shorten the pauses, so the wrong guess was that they come from waking many threads.

One run of the final series had 224 MiB of memory instead of 105. The likely cause is the ballast: the runtime zeroes all 128 MiB if a collection has freed any of its pages before. A test shows that, and the node now releases them.

## Result

Commit 182b0f6, `RUNS=3 SECONDS=20 ROWS='T1 T2 T5-peak' bench/compare.sh qemu bin`. Medians, with ranges. The earlier ratios are [those of 1b43633](flat-worker.md), from another VM.

| Row | System | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|---|
| T1 | QEMU | 243 | 625 (606-627) | 1,134 (935-1,430) | 3.22 |
| | twindisk | 82 | 393 (275-479) | 2,026 (1,079-2,222) | 2.10 |
| | Ratio; earlier; required | | **0.63**; 0.42; 0.45 | **1.79**; 0.84; 0.6 | 0.652; 0.68; 0.65 |
| T2 | QEMU | 272 | 908 (891-948) | 1,628 (1,605-1,650) | 4.31 |
| | twindisk | 125 | 465 (417-469) | 1,112 (870-4,342) | 5.03 |
| | Ratio; earlier; required | | **0.51**; 0.56; 0.5 | **0.68**; 1.98; 0.5 | **1.17**; 1.07; 0.95 |
| T5 | QEMU | 254 | 746 (682-775) | 1,245 (1,176-1,679) | 0.59 |
| | twindisk | 254 | 703 (670-784) | 1,384 (1,111-3,148) | 0.52 |
| | Ratio; earlier; required | | **0.94**; 0.93; 0.85 | 1.11 | 0.89; 0.95; 0.9 |

**T1 is worse than in the earlier series, and the cause is not known.** The earlier code was not in this series, so a regression is not excluded. On other VMs that day, the earlier code had a p99 of 355 and 565,
and this code, in runs with the same yield interval, 249 to 432. In T2 the earlier code also took 5.1 cores that day.

## Fewer cores

None of these met a limit of cores without missing that of the p99, so none is kept.

| Variant | Row | p99 without, with | Cores without, with |
|---|---|---|---|
| Spin for 150 µs instead of 500 | T1 | 358, 391 | 2.11, 2.06 |
| Spin for 80 µs | T1 | 358, 462 | 2.11, 1.91 |
| | T2 | 501, 565 | 4.95, 4.52 |
| Spare workers poll only every 10 µs | T2 | 464, 455 | 4.89, 4.95 |
| At low rates, spin for 100 µs after a bulk turn | T5 | 707, 671 | 0.53, 0.56 |
| The same for 250 µs | T5 | 707, 653 | 0.53, 0.62 |
| The first, and 30 µs after any turn | T5 | 707, 653 | 0.53, 0.68 |

In T2 the primary's turns take 1.5 cores and the secondary's 1.0. Of the primary's, `sendmsg` takes 0.34, copies 0.17, `pwritev2` 0.17, AES-GCM 0.12, `pread` 0.09, CRC32C 0.05 and the group's mutex 0.04.
No other function has over 0.03. So fewer cores need contiguous state or a faster cipher, and neither was built. [A cheaper small write](cheaper-write.md) continues this.

[Workers that sleep between large writes](scheduler.md) continues this.
