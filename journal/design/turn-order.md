# The order of turns

## Problem

`peak` had 0.77 times QEMU's write p99, and the goal is half. [Earlier work](scheduler.md) took the writes of 256 KiB for its cause.

## Method

Both nodes and the guests wrote a time stamp for each stage and each turn to a mapped file. Variants alternated within one run, every 30 to 150 ms. Commit 09ab97e2 has the patches of the first three series.
The machines are otherwise idle 32-vCPU AMD EPYC (Zen 3) VMs with Linux 7.3, a fresh one for each series, with images on tmpfs. They differed by a quarter, so compare only within a table row.
Latencies are in µs. A *slot p99* is a trimmed geometric mean of the slots' p99s, or in the first two series their median. Each figure is one run, and differences below 5% mean little. All of this preceded the payload path, unless it says otherwise.

## Where the time goes

**Half of the writes above the p99 are smaller than 64 KiB,** and only an eighth are of 256 KiB. Means, with two workers on each node and a p99 of 571:

| Stage | Small writes | Small, around the p99 | 256 KiB | Floor of 4 KiB; of 256 KiB |
|---|---|---|---|---|
| Until the volume's turn has the request, or its second half | 27 | 153 | 54 | 3; 25 |
| Copy and checksum | 5 | 8 | 22 | 2; 22 |
| Range lock and flush barrier | 1 | 26 | 1 | 0 |
| Until the secondary's volume has the header | 57 | 143 | 76 | 12; 12 |
| Payload, log and image there | 18 | 35 | 167 | 6; 130 |
| Until the primary's volume has the reply | 55 | 187 | 92 | 8; 8 |
| Until the guest has it | 9 | 15 | 14 | 2; 2 |

The floors are sums of `bench/floors` from another, busy machine, with a CPU for each half of a large write. There 128 KiB take 19 to copy, 3 to checksum, 54 with AES-128-GCM, 64 with AES-256-GCM and 82 with ChaCha20-Poly1305.
TLS already uses the fastest of these, in its largest records.

So the tail is a queue for the primary's workers, which are 65 to 80% busy. A write has four turns in series there, and waited in the same first-in, first-out queue before each. Locks and flushes hardly matter.
The primary's turns take 55 to 80 for each write, and the secondary's 41 to 53. No function has over 7% of them.

## Decision

Each input of a loop has a *slack*, and the loop that is due first runs first. Steps of started requests have none, new requests 100 µs, and a task that yields 600 µs. That replaced two special cases, for batches and for bulk turns.
A loop no longer waits for its previous worker while that is in another turn. A disk request is submitted at the end of its turn, and not in a further one.

| p50, slot p99 | First in, first out | With slack |
|---|---|---|
| `peak` | 179, 508 | 165, 473 |
| `peak-4k` | 82, 211 | 81, 198 |
| `peak` over NBD | 190, 523 | 178, 504 |
| `peak` at 2,000 writes/s | 253, 522 | 247, 478 |
| `peak` at 10,000 writes/s on private disks | 377, 812 | 355, 784 |
| `peak-4k` at 100,000 writes/s on 200 volumes | 364, 644 | 338, 633 |
| Quiet guests' p99 in `neighbor`; in `burst` | 494; 506 | 445; 470 |
| `saturate`, in writes/s | 417,000 | 410,000 |
| With the payload path: `peak`; `peak-4k`; private disks | 263, 733; 144, 401; 393, 1,060 | 227, 658; 128, 358; 355, 986 |
| `peak-4k` with a first payload path, on a slow host; the same if its write-back does not yield | 184, 930 | 170, 453; 200, 605 |

| Each step by itself, `peak` | p50 | Slot p99 |
|---|---|---|
| Before | 205 | 558 |
| No wait for a busy worker | 197 | 565 |
| And the link's input first | 190 | 565 |
| And posts first | 179 | 549 |
| And the link's output at once | 179 | 547 |
| And lanes ahead of new requests | 183 | 533 |

The wrong guess was that the order would shorten the tail as much as the median. A busy period is as long in any order.
Submitting in the same turn took the slot p99 on private disks from 2,287 to 2,053, on a slow host. Sending three TLS records at a time, so that each send is one packet, took that of `peak` from 474 to 451, with payloads from 699 to 658, and over NBD from 504 to 500.

**Background turns count neither as load nor as a queue.** With write-back, `peak-4k` crossed the limit for a second worker now and then, whose cache misses then held the load above it.
The primary took 1.43 cores for a slot p99 of 264, and now 1.11 for 244. One worker alone had 242, and two 233. Discounting all turns beside a second worker by a quarter gave 1.06 cores and 266.

## Against 0.4.0 and QEMU

Single runs of 3 to 5 s on one Zen 3 machine, with payloads of up to 32 KiB, and before the rule for background turns. Cores include the kernel's threads.

| Row | Measure | QEMU | 0.4.0 | Now |
|---|---|---|---|---|
| T1 | p99; write plus flush; cores | 563; 1,143; 3.18 | 342; 618; 2.01 | 208; 246; 2.02 |
| T2 | The same | 790; 1,279; 4.00 | 470; 753; 3.95 | **501; 833; 4.01** |
| T2, another machine, without payloads | The same | 800; 1,354; 3.97 | 692; 1,179; 4.12 | 503; 871; 3.86 |
| T4-peak | p99 | 879 | 600 | 575 |
| T6-private | Writes/s; cores; p99 | | 113,000; 12.7; 19,448 | 143,000; 12.6; **134,480** |
| T6-volume | Writes/s; p99 | | 81,000; 2,605 | **59,000; 34,079** |
| T7-40 | The primary's cores | | 4.71 | 4.40 |
| T14-1q | Reads/s | | 229,000 | **201,000** |
| Two CPUs, `peak-4k` at 10,000/s | p50; p99; cores | | 417; 5,788; 0.87 | 335; 6,058; 0.89 |

T2 at commit 87ac3f96, three alternated runs of 6 s on a further machine:

| | p99 | Write plus flush | Cores |
|---|---|---|---|
| QEMU | 867, 841, 884 | 1,485, 1,372, 1,480 | 3.81, 4.07, 4.23 |
| 0.4.0 | 568, 579, 643 | 915, 884, 1,060 | 3.98, 3.96, 4.02 |
| Now | 614, 653, 560 | 978, 1,061, 854 | 4.07, 4.12, 4.02 |

**`peak` misses its targets: 1.06 times 0.4.0's p99 against 0.9, and 0.71 times QEMU's against 0.5.** On tmpfs, payloads of up to 64 KiB cost it 9% of the slot p99 and 0.3 cores, which is what the order gains. [The payload path](payload-path.md) has later figures of T6. The loss in T14 is not traced. One volume reaches 14,000 of T7's 15,300 writes a second.
A small write's turns took 32 + 23 µs with tracing and without payloads, against a goal of 20 + 15. Sends, receives and `pwrite` alone are 17 + 15 of those.

## What lost

| Variant, `peak` | p50, slot p99 without | With | Why not |
|---|---|---|---|
| Three spinning workers on the primary and two on the secondary | 165, 473 on 3.8 cores; 149, 437 | 127, 422 on 5.1; 118, 376 | More cores than 0.4.0, which takes 4.1, and than QEMU |
| Three on each, and chunks of 64 KiB | 165, 473 | 129, 384 on 6.0 | The same. Four on each gained 5% more |
| Two spinning workers on each node, and never a third | 190, 537 | 181, 776 | |
| With two: volumes on one worker, connections on the other | 181, 776 | 153, 601 | No better than an order, and nothing with three workers |
| With two: each volume has a fixed worker | 181, 776 | 170, 657 | The same |
| With two: lanes yield after 32 KiB | 181, 776 | 155, 781 | A large write takes 574 instead of 442 |
| Lanes from 16 KiB | 157, 474 | 155, 469 | No gain |
| The secondary spins for 1 ms | 165, 473 | 157, 474 | No gain in the tail |
| Reno in place of BBR | 199, 619 | 204, 523 | Not repeated: the whole p99 rose, and `peak-4k` lost |
| No prefetching of a volume's state, in four series | 194, 539; 349, 1,064; 178, 504; 247, 478 | 196, 565; 352, 1,100; 183, 517; 247, 524 | It still gains about 3%, though nothing in `peak-4k` on a calm host |
| `PREFETCHW` in place of loads | 157, 474; 349, 1,064 | 162, 492; 315, 971 | Not repeatable |
| Huge pages for the buffer pool, with payloads: tmpfs; private disks | 227, 658; 355, 986 | 229, 705; 355, 1,039 | Only the median of 256 KiB gains, by 5 to 7% |
| No close frames at all, which bounds the gain of sending fewer | 227, 658 | 227, 659 | No gain |
| With payloads: the primary's log completions are deferrable; the link receives first; it sends at once | 147, 465 | 152, 475; 148, 470; 142, 474 | No gain |
| A slack of 0 or 100 µs for bulk loops, instead of 50 | 147, 465 | 150, 461; 153, 507 | No gain |
| Further workers spin twice as long | 147, 465 on 4.06 cores | 141, 435 on 4.26 | More cores than 0.4.0 |
| Touching a payload's pages before the copy | 20.8 for 128 KiB | 20.1 | The copy is bound by one core's bandwidth |

On private disks, `io_submit` takes a worker 16 to 28 µs, probably because it wakes the loop device's thread. A small write around the p99 there spends 1,010 µs between the secondary's header and its durable log, against 145 for the others.

## The group's mutex

`BenchmarkTurn` shows 0.5 µs of scheduling for each turn with one worker, 2.3 to 3 with three, and 4 to 7 with five. The mutex is then saturated, at about 500,000 turns a second.
Padding the group's fields and `PAUSE` in the spin changed nothing: each hold misses on the lines of loops that another CPU has run. Polling before the mutex is taken again lost a wake-up, when a detached worker took the sleeper's event.
Not built: a mutex for each loop, so that the group's covers only the queue. That is the next step for 100,000 writes/s, where the mutex is 18% of the primary. At 20,000 it is about 5%.
