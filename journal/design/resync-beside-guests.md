# A resync beside guests: its p99, and its rate for scattered blocks

## The problem

In `failure crash peak`, the write p99 during the resync was [3 to 116 times](cost-of-the-0.6-fixes.md) the normal one. Scattered blocks were copied at 70 to 830 a second.

Both nodes and the guests shared three vCPUs here, on a machine with a load average of 60 to 260. So the figures show causes and ratios, and no target.
A throwaway patch printed the pacer's state at each tick, and could fix its window and the size of a batch. Latencies are the guests' write p99, in ms.

## The p99 had two causes

### The returning node prefaulted its heap while it mirrored

The p99 peaked in the first second after the connection, also with the scan nearly off. That is when `prefaultHeap` ran, 250 ms after the start. Beside the load it took 110 to 790 ms, and before it 2 to 25.
An excluded secondary now runs it before it answers the primary's summaries, while that still serves alone. A restarted primary keeps the delay, since its guests wait for it.

| `peak` at 3,000 writes/s on tmpfs: the worst 250 ms of the resync's first second | Each resync |
|---|---|
| Before | 62, 51, 37, 47; 59, 35, 28 |
| Without any prefault | 22, 24, 18 |
| Before the rejoin | 10, 17, 12 |

It lengthens the time with one copy by the prefault. `TestOnlyAnExcludedNodePreparesBeforeItMirrors` covers the order.

### The floor still raised itself

The floor is half the guests' queue during a pause. [The earlier fix](resync.md#a-floor-that-raised-itself) took the least of five pauses, which only slows the loop: all five inherit the scan's queue.
Beside 20,000 writes/s, the floor rose through 27, 52 and 88 to 128 chunks in 7 s. The resync stayed at about 12,000 blocks/s, and the node's p99 rose from 25 to 168 ms.

A pause whose queue is over 8 above the least known one now lasts until that stops falling, and only its last sample counts.

| The model in `TestQueueThatAnUrgentScanCausesDoesNotRaiseItsFloor`: guests use 80% of a disk | Floor | p99 | The scan's share of the disk |
|---|---|---|---|
| Before | 128 | 168 | 21% |
| After | 12 to 13 | 13 to 14 | 17 to 18% |

In one real run of that load, the floor peaked at 72 and fell to 17. But the p99 still reached 150 ms in the first seconds: the guests alone filled the three CPUs, and a queue at the limit of admission does not look as if it were draining.

### Together

`failure crash peak --rate 4000` on loop devices, in three alternated runs. The later code also has other speed work. **The limit of 1.5 is still missed,** and the machine was too busy to tell by how much.

| | bbcee094 | 20327e41 |
|---|---|---|
| p99 before the crash | 11, 24, 14 | 39, 24, 9 |
| p99 during the resync | 1,351, 93, 596 | 1,200, 39, 72 |
| Its length, s | 4.9, 4.1, 4.8 | 5.2, 2.7, 3.3 |

## Scattered blocks

A batch of eight blocks took 2.5 ms as overwrites on loop devices, 4 to 13 ms as first writes to ext4, and 12 to 17 ms on tmpfs beside four busy loops.
Above 4.3 ms the floor is a third of the time, which gives the reported rates. The window stayed near it because the guests' latency did rise with it.

| Blocks/s and p99 at a fixed window, as medians of 4 to 6 alternated slots | First writes on loop devices | Beside busy loops | Dense overwrites, beside `peak` at 4,000/s |
|---|---|---|---|
| 0.01 | 62; 4.8 | | 230; 8.3 |
| 0.33 | 384; 7.4 | 229; 30 | |
| 1 | 1,504; 4.9 | 633; 33 | 7,878; 8.0 |
| 4 | 3,127; 11.5 | 1,294; 52 | 25,961; 10.5 |
| 0.33, with batches of 32 | 690; 5.6 | 485; 34 | |
| 1, with batches of 32 | 1,870; 7.2 | | |

| Attempt | Blocks/s, and p99, in alternated runs | Kept |
|---|---|---|
| No gaps while the guests' p99 rises by less than half a chunk's duration | 921 to 949 against 673 to 1,179. On disks of 2,000 IOPS, 834 and 994 against 510 and 695, but at a p99 of 20 against 7 and 12 | No |
| Batches in the scan of a dense range, for rebuilds | Not needed: after the pass over the holes, a rebuild's scattered data takes the batched path anyway | No |
| Batches of 32 | Up to twice the rate, but a guest may wait behind four times as many operations on a hard disk | No |
| Scattered missed writes skip [the target's read](resync.md#the-targets-read), and so one of two round trips | Overwrites: 8,478, 5,878, 4,504 against 7,818, 2,780, 3,438, at 6 to 7 against 8 to 14. Busy loops: 479, 704, 1,016 against 340, 354, 625, at 38 to 51 against 53 to 63. First writes: 532 to 1,635 against 559 to 2,021, and lower in five of six pairs. `TestResyncWithoutPermissionToServeKeepsItsProgress` failed in 11 of 60 seeds, probably because the copies outran the checkpoints | No |

**So that rate is unchanged.** The last variant is the commit "Spare a resync's target the reads of scattered missed writes". The others were a few lines each, and were not committed.
The two real runs at 20,000 writes/s above both had that variant.

**What stands in the way:** a batch of first writes takes time in proportion to its blocks, probably because ext4 serializes allocating writes to one file. A higher rate then costs latency, which `resync set --min-rate` accepts.
Not tried: batches that span volumes.

## Other figures

| Measure | Result |
|---|---|
| A rebuild of 1 GiB beside `peak` at 3,000 writes/s on loop devices, before these changes, one run each | Full volumes: 45 MB/s at 1.3 times a sole node's p99. Sparse ones: 54 MB/s at 2.0 times |
| The resync after four interrupted zeroings of 1 GiB, beside guests | 22 MB/s, or about 190 s. With [the fix of S655](../bugs/S655-crash-during-trim-stalls-flush.md), 3 s from the start of the nodes |
| `event fail-a peak`, at 5,000 and 10,000 writes/s, before these changes | A stall of 125 and 212 ms. The forwarded p99 was then 1.3 and 0.75 times the normal one |
| `event slow-b peak --rate 10000`; `slow-a` | Both had a p99 of about 4 s in the next 10 s. Afterwards `slow-b` had 3.4 ms. `slow-a` had 1.6 s, with a forwarded backlog to work off on three CPUs |
