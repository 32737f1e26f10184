# Where the time of a write goes

The main job is `peak` on 40 volumes of 100 GB, with 1 GiB touched, beside verify at 55 MB/s. tmpfs gets 20,000 writes/s, and private disks 10,000.
Both nodes and the guests ran on one otherwise idle 32-vCPU AMD EPYC (Zen 3) VM, and wrote a time stamp for each stage, turn and system call. That adds about 5%.
Each column is one run of commit a9d18a25, of which one second was traced: 18,600 and 9,400 writes. On tmpfs no payload was logged, as [is now the rule](when-to-log.md) for this load. Times are in µs.

## Stages

*Typical* is the mean of the writes between p40 and p60. *Slow* is the mean of those between p99 and p99.9, split at 64 KiB. A 256 KiB write has two chunks, and the second is shown.

| tmpfs: p50 181, p99 525 | Typical | Limit, 4 KiB | Slow, small | Slow, large | 256 KiB | Limit, 256 KiB |
|---|---|---|---|---|---|---|
| The guest's own delays | 11 | | 93 | 34 | 24 | |
| Until the volume's turn has the request | 14 | 0 | 71 | 71 | 40 | 11 |
| Copy, range lock and checksum | 6 | 1 | 21 | 28 | 20 | 11 |
| Until the secondary's volume has the header | 58 | 9 | 205 | 133 | 78 | 0 |
| Payload, record and image there | 26 | 3 | 116 | 230 | 184 | 99 |
| Until the primary's volume has the reply, and ends the request | 42 | 7 | 112 | 105 | 59 | 7 |
| **Sum** | **157** | **20** | **618** | **601** | **405** | **128** |

| Private disks: p50 344, p99 1,713 | Typical | Slow, small | Slow, large | 256 KiB |
|---|---|---|---|---|
| The guest's own delays | 12 | 20 | 16 | 36 |
| Until the volume's turn has the request | 26 | 216 | 308 | 69 |
| Copy, range lock, read of a partial block, and checksum | 26 | 321 | 162 | 33 |
| Until the secondary's volume has the header | 86 | 516 | 330 | 137 |
| Payload, record and image there | 161 | 798 | 782 | 423 |
| Until the primary's volume has the reply | 61 | 374 | 587 | 79 |
| Until its own disk is done too | 5 | 292 | 309 | 37 |
| **Sum** | **377** | **2,537** | **2,494** | **814** |

**The limit** is the sum of `bench/floors` on that machine along the critical path, with hot caches, no queue, and a CPU for each chunk on each node.
For 4 KiB and 128 KiB: the copy takes 0.4 and 8, CRC32C 0.1 and 3, AES-GCM 1 and 33, a send with its receive 7 and 30, and a write to tmpfs 1.7 and 24. Decryption overlaps all but the last third of a send.
Writes of 256 KiB are 1.5% of `peak`, so 128 is also the limit of its p99. The typical write is at 7.9 times its limit, and the p99 at 4.1 times.
A private disk adds about 85 for each durable operation: one for a small write, and two for a large one.

## The workers

In cores, as means over the traced second. Nobody waits for a disk: tmpfs is a copy, and the disks use AIO.

| | tmpfs, primary | tmpfs, secondary | Private disks, primary | Private disks, secondary |
|---|---|---|---|---|
| Computing: cipher, copies, checksums and bookkeeping | 0.68 | 0.46 | 0.62 | 0.42 |
| Sending and receiving | 0.39 | 0.30 | 0.25 | 0.19 |
| `pread` and `pwrite`, or `io_submit` | 0.24 | 0.18 | 0.37 | 0.28 |
| Waking guests and workers | 0.04 | 0.01 | 0.03 | 0.01 |
| Scheduling, spinning and background threads | 1.16 | 0.78 | 0.70 | 0.43 |
| **Awake** | **2.51** | **1.73** | **1.97** | **1.33** |
| Sleeps a second | 600 | 1,200 | 600 | 1,200 |
| Turns for each write | 5.9 | 4.8 | 10.0 | 7.6 |

A send takes 10 to 15 µs whatever its size up to 16 KiB, and 17 for 48 KiB. An `io_submit` takes 20, and a wake-up takes its caller 18 to 21.

## Why the slowest were slowest

| tmpfs | Typical | Slow, small | Slow, large |
|---|---|---|---|
| KiB of large requests that arrived from 200 µs before its start to 100 before its end | 101 | 532 | 642 |
| Workers in a turn during its life: primary; secondary | 1.5; 1.1 | 2.0; 1.5 | 2.3; 1.6 |
| Share that met a turn of over 300 µs: primary; secondary | 0; 0 | 9%; 0 | 3%; 0 |

**On tmpfs they had more work ahead of them, and too few workers awake.** Three or four large requests arrive together, and each byte takes about 1 ns on each node.
Of the writes above the p99, 66% are smaller than 64 KiB. Locks and flushes hardly matter. With the number of spinning workers fixed, in alternating slots of one run:

| Workers: primary + secondary | As needed, 2.2 + 1.7 | 3 + 3 | 4 + 4 |
|---|---|---|---|
| p50; p99; median of 256 KiB | 184; 578; 434 | 144; 429; 351 | 141; 386; 340 |

So a third of the p99 is a queue for workers. What remains is the time of one large write.

**On private disks** the slow writes met as many large requests, but fewer workers were in a turn (1.2 and 1.0), and 29 to 44% of them met a turn of over 300 µs.
So they waited for a worker that was blocked or had lost its CPU, and for the disk.

## After the changes

The same traces at bf142a64, after [the changes to the workers](workers-and-the-tail.md), of three seconds each. They are from another machine of that type, so differences of a tenth mean nothing.

| tmpfs: p50 161, p99 489 | Typical | Limit | Slow, small | Slow, large | 256 KiB | Limit |
|---|---|---|---|---|---|---|
| The guest's own delays | 10 | | 47 | 31 | 28 | |
| Until the volume's turn has the request | 16 | 0 | 84 | 69 | 50 | 11 |
| Copy, range lock and checksum | 7 | 1 | 39 | 39 | 23 | 11 |
| Until the secondary's volume has the header | 57 | 9 | 169 | 91 | 65 | 0 |
| Payload, record and image there | 24 | 3 | 95 | 217 | 184 | 99 |
| Until the primary's volume has the reply, and ends the request | 45 | 7 | 122 | 102 | 63 | 7 |
| **Sum** | **159** | **20** | **556** | **549** | **413** | **128** |

| Private disks: p50 279, p99 735 | Typical | Slow, small | Slow, large | 256 KiB |
|---|---|---|---|---|
| The guest's own delays | 11 | 53 | 32 | 26 |
| Until the volume's turn has the request | 19 | 66 | 58 | 52 |
| Copy, range lock, read of a partial block, and checksum | 19 | 217 | 36 | 24 |
| Until the secondary's volume has the header | 65 | 120 | 92 | 94 |
| Payload, record and image there | 118 | 242 | 471 | 336 |
| Until the primary's volume has the reply | 48 | 92 | 80 | 59 |
| Until its own disk is done too | 4 | 52 | 61 | 15 |
| **Sum** | **284** | **842** | **830** | **606** |

| Cores | tmpfs, primary | tmpfs, secondary | Private disks, primary | Private disks, secondary |
|---|---|---|---|---|
| Computing | 0.81 | 0.45 | 0.59 | 0.35 |
| Sending and receiving | 0.37 | 0.31 | 0.22 | 0.18 |
| `pread` and `pwrite`, or `io_submit` | 0.24 | 0.17 | 0.35 | 0.26 |
| Waking guests and workers | 0.05 | 0.03 | 0.03 | 0.02 |
| Scheduling between turns | 0.12 | 0.08 | 0.10 | 0.07 |
| Spinning, and background threads | 0.65 | 0.60 | 0.74 | 0.42 |
| **Awake** | **2.24** | **1.64** | **2.03** | **1.30** |

On tmpfs the slow writes still meet 520 to 580 KiB of large requests, against 122 for the typical one, and hardly any meets a long turn. Now 46% of them are small.
On private disks only 2 to 7% meet a long turn, so the earlier 29 to 44% may have been that machine's. The large ones wait for two disk operations in series, and the small ones for a lock or a read, and for the disk.
