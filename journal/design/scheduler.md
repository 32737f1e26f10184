# Workers that sleep between large writes

## Problem

`peak` took 1.07 to 1.17 times QEMU's cores, and may take 0.95. Its turns needed 2.5 of those 4.5 to 5.0 cores. The rest was polling, because a bulk worker
spun for as long as the average load had large requests. Its p99 had to fall too, as had that at 2,000 writes/s. Writes of 256 KiB are 1.5% of `peak`, so they set both.

**The limit of cores is met at `peak`. Neither p99 is met on a quiet host, and that of `peak` has risen.** No change shortened a large write by more than the noise, except that a worker no longer sleeps in the middle of one.

## Result

Alternated runs of 20 s, or 15 s for QEMU's T5 on Zen 3. Cores are the sum of both nodes. 122ddac lacks the primary's third worker, which takes 9% off the p99 for 0.25 cores.

| Row, machine, commit | System | p99 | p99.9 | Cores |
|---|---|---|---|---|
| T2, quiet Zen 3, 122ddac | QEMU | 915; 857 | 1,637; 1,460 | 4.39; 4.22 |
| | twindisk | 542; 581 | 771; 851 | 3.55; 3.62 |
| | Ratios (required) | **0.59; 0.68** (0.5) | 0.47; **0.58** (0.5) | 0.81; 0.86 (0.95) |
| T5, the same | QEMU | 703; 623 | 1,336; 1,459 | 0.56; 0.51 |
| | twindisk | 697; 666 | 3,500; 1,316 | 0.50; 0.50 |
| | Ratios (required) | **0.99; 1.07** (0.85) | | 0.88; **0.97** (0.9) |
| T2, busy Zen 5, 2f80a37 | QEMU | 2,349; 2,259; 3,684 | 5,214; 4,895; 18,039 | 3.87; 4.30; 4.38 |
| | twindisk | 626; 775; 1,439 | 2,679; 2,685; 3,854 | 3.72; 3.82; 3.84 |
| | Ratio of the medians | 0.33 | **0.51** | 0.89 |
| T5, the same | QEMU | 4,334; 1,380; 912 | 7,303; 2,767; 1,912 | 0.97; 0.74; 0.76 |
| | twindisk | 3,451; 807; 1,171 | 49,152; 4,776; 3,795 | 0.56; 0.45; 0.47 |
| | Ratio of the medians | 0.85 | | 0.62 |

In one short run on the quiet Zen 5, QEMU took only 2.97 cores for T2, so the limit of cores would be missed there.

In T2 on the quiet Zen 3, the median write of 256 KiB takes 360 to 450 µs, and the p99 may be 430 to 460. The primary's turns take 1.14 cores: small ones of volumes 0.39, their bulk ones 0.19, the main connection 0.36 and the lanes 0.20.
The secondary's take 0.75: 0.14, 0.08, 0.34 and 0.19. In T5 even a small write takes 240 µs, with three wake-ups and cold caches.
Two runs with variants on that machine also had one stall each, of 6 and of 21 ms or more, whose cause is not known. A run of 40 s had no garbage collection after its first second.

## How it was measured

Latencies are in µs, and cores are primary + secondary. Images are on tmpfs. Both machines are AMD EPYC VMs with Linux 7.3, on hosts with other tenants.

| Machine | Description |
|---|---|
| Zen 5 | 12 of 32 vCPUs, beside builds and tests. The guests ran with `--wait spin --threads 2` or 3. Its host was quiet for only a few minutes, and otherwise a turn took up to twice as long |
| Zen 3 | 32 otherwise idle vCPUs. Unless it is called quiet, the hypervisor withheld 0.1 to 8 cores, and QEMU's p99 was milliseconds |

Variants alternated within one run, in slots of 25 to 200 ms. A *slot p99* is the median of the slots' p99s, so it omits rare stalls. Each table row is one run, and differences below 5% mean nothing.
Commit a36945d has most switches, the tracing and `internal/tune/run.sh`.

## What the hardware allows

Medians of a small program with two pinned threads. The host spreads the vCPUs over several dies, and moves them.

| µs | Zen 5 | A Zen 4 VM |
|---|---|---|
| Waking a halted CPU: the waker's time | 12 to 25 | 9 to 45 |
| The sleeper's CPU time, after 30 µs to 1 ms of sleep | 8 to 39 | 5 to 25 |
| The delay until it runs | 30 to 80 | 22 to 54 |
| 128 KiB in the CPU's own cache: copy; CRC32C; AES-GCM | 1.4; 5; 24 | 3; 6; 35 |
| Reading 128 KiB that a CPU of another die has written | 8 to 24 | 8 to 10 |
| Overwriting 128 KiB that such a CPU has read | 28 to 41 | 60 to 82 |
| Overwriting 128 KiB that no CPU has cached | 12 to 22 | 11 to 13 |

So a sleep costs about 40 µs of CPU time, and as much latency. Copying with AVX in place of `rep movs` changed nothing. Go 1.27 has no faster AES-GCM.

One write of 256 KiB at 2,000 writes/s, on the quiet Zen 5. It took 337 µs, and the median 422.

| Time | Primary | Secondary |
|---|---|---|
| 0 to 25 | Wakes | |
| 25 to 73 | Copies and checksums chunk 1 (15), and sends its header (27, with the wake-up) | Wakes until 88 |
| 73 to 133 | Encrypts (33) and sends (26) chunk 1, in two halves | Sends Received. Starts on the first half at 107 |
| 134 to 235 | The same for chunk 2 | Receives (18), decrypts and checks (41), and writes (36) chunk 1, until 205 |
| 236 to 322 | Writes both chunks (57) | The same for chunk 2, until 317 |
| 319 to 337 | Completes the request | Sends Done |

The stages overlap already, and each node is busy for about 110 µs per chunk. One thread on each node therefore needs about 300 µs. Two would need about 210, if the second woke for free.
The copies of `crypto/tls` and the socket's queues are under 3% of the primary's profile and 1% of the secondary's, apart from the one that fills the request's buffer.

## Design

| Rule | Replaces |
|---|---|
| On a busy node, a bulk turn wakes a second worker, and on the primary two wake a third. On the secondary the header does, so the wake-up overlaps the primary's encryption | One spinning worker from 0.1 cores of bulk turns |
| A further worker is woken when a ready loop has waited for 200 µs | Heavy loops with their leaky bucket, bursts, and a delay of 2 ms |
| Those workers sleep 300 µs after the start of the latest bulk turn, or 150 µs after a queue | 10 ms, or an average over 64 ms with a margin |
| The load keeps workers awake: small turns in full, and bulk turns by their square up to one core | |
| While a lane has a payload in flight, its worker spins, also under light load | |
| A thread sleeps only in the kernel, and releases its Go processor first, unless it is a busy node's only worker | Warm threads with timeouts, parked goroutines, a second epoll instance for Go's poller, and an alarm every 7 ms |
| A background loop's thread waits for that loop's timers | A wake-up by the worker for each |

| `internal/eventloop` and `internal/cpu` | cb9df79 | 5caafcf | Now |
|---|---|---|---|
| Tuned constants of the default setting, without the clock's two | 25 | 29 | 25 |
| Ways to sleep | 3: epoll, Go's poller, a channel | 4: epoll, futex, Go's poller, a channel | 2: epoll, futex |

This design had 21 constants. The two values of `WakeLimit`, the secondary's own spin and `maxBatchDelay` followed, and `internal/node` has two more for a resync. So the goal of fewer than cb9df79 is missed.

## Each change by itself

| Change | Load, machine | Without | With | Kept |
|---|---|---|---|---|
| The whole scheduler, in separate runs | `peak`, Zen 3 | 2.90 + 1.93 cores; p50 210 | 2.06 + 1.63 with a standby of 250 µs; p50 233 | Yes |
| Bulk turns wake a third worker too (349548a) | `peak`, quiet Zen 5 | Slot p99 355 on 1.62 + 1.45 | 374 on 1.99 + 1.53 | |
| | `peak`, two quiet Zen 3 | 490 on 3.54; 578 on 3.72 | 412 on 4.09; 543 on 4.20 | No: too many cores |
| Only on the primary, and it stays for 150 µs | The second of those | 578 on 3.72 | 524 on 3.95 | Yes |
| The same, and each node keeps its second worker nearly always | The same | 578 on 3.72 | 507 on 4.25 | No |
| A standby of 250 µs instead of 150; of 400 | The same | 355 on 3.07 | 351 on 3.40; 359 on 3.62 | |
| | `peak`, Zen 3 | 256 KiB p50 785 on 3.44 | 792 on 3.56; 780 on 3.69 | |
| Of 300 µs, once the secondary slept after 100 µs | `peak`, Zen 5, two runs | 958 on 3.26; 500 on 3.14 | 662 on 3.49; 444 on 3.47 | For bulk turns |
| A second worker stays awake from a load of 0.65 instead of 0.9 | `peak`, quiet Zen 5 | 355 on 3.07 | 343 on 3.48 | No: `peak-4k` would get one too |
| | `peak`, Zen 3 | 256 KiB p50 785 on 3.44 | 689 on 4.00 | |
| Spinning while a payload is in flight | 2,000 writes/s, quiet Zen 5 | p50 of 64, 128 and 256 KiB: 258, 327, 458 on 0.40 | 213, 279, 406 on 0.43 | Yes |
| Bulk load counts in full from one core, instead of half | `neighbor`, Zen 5 | Quiet guests' slot p99 582 on 2.1 + 2.1 | 293 on 4.0 + 3.1 | Yes |
| From one core of bulk load, small loops pass bulk ones | The same | 582; and with the previous row 293 | 329; 244 | Yes |

The background threads' own timers, and the sleep without a Go processor, were not measured by themselves.

### Without gain

`peak` on the quiet Zen 5, with 3 s for each variant. The reference had a slot p99 of 409, and a p50 of 318 for 256 KiB.

| Variant | Slot p99 | 256 KiB p50 |
|---|---|---|
| The CPU that copied a payload encrypts it, and the one that decrypted it writes it | 419 | 324 |
| The same, and the primary writes it on that CPU after the send | 408 | 314 |
| Large buffers are reused in FIFO order, so that no other CPU has them cached | 403 | 336 |
| The volumes stay on one worker, and the connections on the other | 402 | 326 |
| The main connection's loop goes first; the lanes' too | 411; 421 | 330; 322 |
| A send for each 48 KiB instead of 64; for each 32 | 395; 424 | 321; 330 |
| A loop waits 3 µs for its own worker instead of 10; 25 µs | 425; 427 | 318; 333 |
| Bulk turns from 30 KiB instead of 48; from 100 | 421; 437 | 321; 341 |

The wrong guess was that keeping a payload on one CPU would save the 50 µs that the first table suggests. It saved 3 to 7% of the turns' time. The guest's buffer, the
socket's pages and the image's pages are in another cache, or in none, whichever worker touches them.

| Variant | Result |
|---|---|
| At 2,000 writes/s, a second worker for the second chunk | 256 KiB p50 443 against 406, on 14% more cores |
| A vhost-user turn of 128 KiB, so that chunk 1 leaves before chunk 2 is copied | That p50 fell by 0 to 17% in six runs. But one volume reached 11,900 writes/s of 128 KiB against 15,000 |
| The same only for an idle device's first chunk | 2 to 7% in one run, and nothing at `peak` |
| Reno in place of BBR | No difference beyond the noise, in separate runs |

Not tried: `vmsplice` for the lanes. It would save the zeroing and the copy of the socket's pages, which are 1.5% of the primary's profile.

## What it costs

Fewer workers are awake, so some loads wait longer. One run of 3 s each on Zen 5, before the two rules for `neighbor`:

| p99, cores | 5caafcf | 81520cc |
|---|---|---|
| `peak-4k` at 50,000 writes/s | 264 on 2.05 + 1.30 | 425 on 1.32 + 1.05 |
| Quiet guests in `burst`, with less stolen time for the first | 678 on 1.50 + 1.41 | 1,494 on 1.20 + 1.10 |

On the quiet Zen 3, in one run of 3 or 4 s each, 122ddac gave quiet guests a p99 of 291 in `neighbor` and 375 in `burst`. T7 on 40 volumes took 4.4 + 3.5 cores, against a target of 3.

On a host that withholds CPUs, each sleep also risks milliseconds. At 2,000 writes/s the p99 was then up to twice QEMU's, as with the earlier scheduler.
`peak` had a p99 of 20 to 130 ms in the worst such periods. The earlier scheduler was not run in the same ones, so a loss there is not excluded.

Two alternated runs of `peak` for 4 s, on a busy host, show no cliff. The p99 is in ms.

| | cb9df79 | 5caafcf | 30af70e |
|---|---|---|---|
| Nodes and guests on two CPUs, 5,000 writes/s | 19 | 43; 27 | 15; 20 |
| Beside 8 spinning processes on 12 CPUs, 10,000 writes/s | 32 | 35; 22 | 22; 19 |
| Loop devices, 10,000 writes/s | | 1.9; 3.5, on 4.8 cores | 3.3; 2.9, on 2.8 |

## An idle node

It takes 1.0 to 1.2% of a core, as before, and the target is 0.5%. The worker wakes 59 times a second: 20 for heartbeats, about 20 for the check of each image's path, and the rest for other timers.
Each time Go's monitor thread wakes about three times, which is a quarter of the CPU time. Parsing the certificates twice a second was 8%, and now happens every 5 s.
At about 200 µs for each cold wake-up, the heartbeats alone take 0.4%. So the target needs fewer of them while no guest writes, which would delay the detection of a failure.
