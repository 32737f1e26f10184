# The limits of the write path

## Problem

`peak` (T2) had 0.66 times QEMU's write p99, and the goal is 0.5. It may take no more cores than 0.4.0. T1's and T5's cores, T2's write plus flush, T6 and T14 missed their required figures.
[The workers' policy](workers-and-the-tail.md) was at a local optimum, so these attempts aimed at what that had not tried: the compiler, the CPUs' distance, pipelining, and predicting a burst.

**The goal is still missed.** What was kept gains `peak` 1 to 3%.

## Method

Most variants were switches in a factorial run, as [before](workers-and-the-tail.md#method), and their effects are in percent of the slot p99. The standard error is 0.6 to 1.1 on tmpfs, and 1.5 to 2.7 on private disks.
*Quiet* is an otherwise idle 32-vCPU AMD EPYC (Zen 3) VM, a fresh one for each series. *Busy* is 12 vCPUs of such a VM beside tests, where `peak` ran at 14,000 writes/s. Each figure is one run. Latencies are in µs.
Commit ee59d673 has the variants.

## What was kept

| Change | Load | Gain by itself | Cost |
|---|---|---|---|
| A busy primary postpones a large write's record by 200 µs, and with it the image write | `peak`: quiet; busy | p99 -1; -2. Write plus flush -3; -5. Reads' p99 -4; -6 | With a variant that postponed more: none in `neighbor`, `saturate`, T7 or on private disks. Quiet guests in `burst` had 476 against 430, in 2 s each |
| A sustained load spins for 200 µs after it starts a disk operation | Private disks, `peak-4k`: quiet; busy | p50 -5; -2. p99 -3; -2 | 0.05 cores on the secondary, and 0.02 in `peak`, which gains nothing |
| | T6-commit, busy, with 150 µs | Write plus flush 319 against 353 | |
| A file may have 48 requests in flight instead of 32 | T6-volume, busy | 88,000 writes/s against 82,000. 64 gave 89,000, and +8 to 9% in four other runs | None for quiet guests in `burst` on private disks, with 64 |

Postponing every record of the primary gained as much in `peak`, but cost `peak-4k` 8% in one run.

## What lost in `peak`

| Attempt | Result |
|---|---|
| Profile-guided optimization, with a profile of six loads | Eight alternated runs of 3 s: a mean p99 of 518 against 502. Four earlier ones had 572 against 592. `saturate`: 415,000 writes/s against 425,000 |
| That with `GOAMD64=v3`, and the program on huge pages | 503 in the same eight runs |
| Each node's workers on the three nearest CPUs | -3, +3 and +2. See below |
| Cut-through: the secondary writes each 48 KiB as it arrives, without even waiting for the record | +1 and +1 when quiet, and -2 when busy. Three writes cost what their overlap saves |
| The secondary wakes a third worker once it has the headers of 256 KiB, and a fourth from 512 | -2 for 0.03 cores when quiet, and -2 to -4 when busy. But +2 on private disks, and 0.3 cores more in `neighbor` |
| The primary does that for its payloads in flight | -3, 0 and +1, busy |
| Both wake workers by a leaky bucket of the announced bytes | The primary +1 to +2. The secondary -2 for 0.08 cores, which any longer spin gains too |
| The reply to a large write is sent at once | -1 to +1 |
| A flush's frames and its batch go first | Write plus flush -5, +2 and -2 |
| Sends of 96 KiB on a lane | +1. The variant also stalled the link, since it exceeded the socket's threshold of congestion |
| A lock's cache line is fetched exclusively | 0 |
| The secondary spins for 200 µs instead of 80 | p50 -5 and p99 -1 to -2, for 0.05 cores. T1 has none to spare |

**The CPUs' distance.** A cache line takes about 50 ns between two vCPUs on one die, and 200 to 400 between dies. About a quarter of the pairs were near. So the guess was that workers on near CPUs would save a tenth.
But the host moves the vCPUs: of the six distances within the two chosen triples, two to five were far again a second later. So the attempt says nothing about pinned vCPUs or a real server.

Not tried: a faster AES-GCM. With VAES it would save an estimated 11% of a large write's CPU time, but `crypto/tls` takes no other cipher, and the test kernel has no TLS.
[io_uring](disk-io.md#engines-again) had lost twice. The copies of `crypto/tls` and of the socket's queue are 1.7% of the primary's profile.

## The stage budget of `peak`

One traced run before these changes, quiet: p50 154, p99 480. The limits are [those of `bench/floors`](time-of-a-write.md).

| Stage | Typical | Slow, small | Slow, large | 256 KiB | Its limit |
|---|---|---|---|---|---|
| The guest's own delays | 10 | 54 | 37 | 28 | |
| Until the volume's turn has the request | 18 | 95 | 82 | 53 | 11 |
| Copy, range lock and checksum | 8 | 44 | 43 | 23 | 11 |
| Until the secondary's volume has the header | 54 | 151 | 74 | 63 | 0 |
| Payload, record and image there | 21 | 70 | 195 | 178 | 99 |
| Until the primary ends the request | 43 | 127 | 96 | 61 | 7 |
| **Sum** | **154** | **541** | **527** | **406** | **128** |

A write, with its half of a read, takes 75 µs of the primary's turns and 44 of the secondary's. System calls are 33 and 25 of those. What remains can be bought only with cores:

| Spinning workers, in alternating slots | p50 | p99 | Median of 256 KiB | Cores |
|---|---|---|---|---|
| As needed | 154 | 479 | 390 | 3.9 |
| 3 + 2 | 128 | 402 | 342 | 5.1 |
| 3 + 3 | 126 | 402 | 322 | 6.0 |
| 4 + 3 | 122 | 351 | 308 | 7.1 |

**`polling = "lowest-latency"` has not been shown to reach the goal either.** On another quiet machine it had a p99 of 428 on 7.7 cores, and QEMU 708 on 4.1, in one run of 3 and 4 s: a ratio of 0.60.
The rows `polling` of `bench/rows.txt` time it. Neither they nor T5, T6, T14 and `commit` have an alternated series on the final code.

## T5: aligned timers

At 2,000 writes/s the primary sleeps 1.8 times for each write, and a send that wakes the secondary takes 27 µs. Close frames and write-backs each have a timer and a wake-up of their own. 0.4.0 took 0.51 and 0.58 cores in two runs.

| Attempt | Cores saved, of 0.66 to 0.75 | p99 |
|---|---|---|
| Close frames at multiples of 8 ms; of 4 | 0.03 to 0.05; 0.04 | -2 to -3; 0 |
| Write-backs at multiples of 8 ms | 0.01 | -2 to +2 |
| Both at multiples of 5 ms, busy | 0.06 | -4, and -7 for `peak-4k` on private disks |
| No brief spin after a dense period | 0.03 to 0.04 | +1 |
| No further worker unless the load is sustained | 0.01 | -1 |
| Fewer payloads at a low rate | Between -0.01 and 0.06 | 0 |

All together would still take about 1.1 times 0.4.0's cores. The rest is the log, a further write on each node with cold caches.

**The aligned timers were built, and are not kept.** With them one seed of `TestFailedImageLeavesVolumeAtLeastHalfAsFast` failed: its load took 783 ms with a failed image, and 332 with two.
Why is not established. They are `aligned-timers.patch` among the variants, and are worth another attempt.

## T6 and T14

One saturated volume is bound by its loop, which takes about 10 µs for each write, in turns of up to 0.5 ms. So its limit is about 100,000 writes/s, and 0.4.0 reaches 83,000.

| Attempt | T6-volume | Why it is not kept |
|---|---|---|
| Small payloads of a deep queue stay off the lanes | +3% | `saturate` on tmpfs loses 34% |
| Turns of 14 requests instead of 64 | +2% and -2% | No gain |
| Frames leave after 8 or 16 requests, and not at the turn's end | +2% and 0 | `saturate` loses 5% |
| Three spinning workers on the primary; on the secondary | 0; +2% | They take 0.7 and 0.9 cores |

| T6-private, alternating slots | Default | At most 4 workers | 3 | Completions are taken every 100 µs | Two batches of the log in flight |
|---|---|---|---|---|---|
| Writes/s; the nodes' cores | 138,000; 10.8 | 129,000; 7.1 | 105,000; 5.6 | 134,000; 9.4 | 154,000; 11.4 |

Two batches raise the p99 of `peak` and `peak-4k` on those disks by 4%. [A limit of spinning workers](many-volumes.md) followed.

T14's loss is within the noise: three alternated runs of 2 s gave 178,000, 148,000 and 228,000 reads/s, against 175,000, 218,000 and 197,000.
The two versions' profiles have the same leading entries. No change was tried beyond profile-guided optimization: 201,000, 177,000 and 154,000.

## The p99.9 on private disks

Two traces of 9 s had 15 episodes with writes above 2.2 ms. None had a turn above 0.7 ms or a queue for the workers. In 13, requests that the kernel had accepted took 1.5 to 6.7 ms, in 5 of them on both nodes at once.
Several episodes lay multiples of 1.03 s apart, under both loads. So the time passes inside the loop devices, whose kernel threads probably wait for a CPU behind some periodic work. What that is, and why QEMU meets it less, is not established.
