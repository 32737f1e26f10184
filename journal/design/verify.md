# One locked comparison for verify, resync, repair and read recovery

## The problem

Four features compare the copies and may overwrite one: verify, resync, an operator's repair, and a read that fails its
check. Each can raise a false alarm if a write lands between the two nodes' reads, and each can bring old data back if a write lands
between its read and its copy.

The starting design compared range digests without a lock, and took a lock only for a range that stayed busy. That needs a
second path, and repair and read recovery need the lock anyway. It was not built, so there are no figures for it.
Instead, `Reconcile` always takes the guests' own range lock on at most 128 KiB, has both nodes read the media and describe each
block (seeded 128-bit digest, checksum of the content, stored checksum, unusable), and applies one pure verdict per block. The
callers differ only in which blocks they select and how fast. The price: a write to a locked chunk waits for one read and one round trip,
and the descriptions take 0.6% of the scanned bytes on the link.

## The verdicts

A copy is *bad* if it is unreadable, marked as lost, or differs from a known checksum of its own. An unknown checksum is no evidence.

| Block | Finding | Verdict |
|---|---|---|
| in sync | equal, unless both tables agree on another checksum | keep, and correct the tables |
| in sync | exactly one copy is readable and matches the known checksum, if any | repair from it |
| in sync | both match, no checksum is known, or the tables disagree and one copy is not bad | `undecided` |
| in sync | anything else | `no-good-copy` |
| awaits resync | the source is not bad | copy if different. Report it if the target is bad, old, or both crashed |
| awaits resync | the source is bad, and the target matches the source's checksum | repair the source |
| awaits resync | the source is bad otherwise | mark both as lost, so that the old version is never served |
| no peer | bad | `no-good-copy`, until the peer returns |

## What testing found

The first version had passed the simulator's crash tests, but had seen no damage. The main path held: the first run of 10,000
injections passed. The faults were in the error paths and in the interplay with other features. Most were found by reading the code
for each listed scenario, and then pinned by a test.

| Fault | Fix |
|---|---|
| **Data loss.** A failover during an adoption made the partial copy the resync source, which overwrote the operator's original | Until it is ready, an adopted volume's source is always its origin |
| **Wrong read.** A failed repair write left the checksum unknown, like any failed write, so the damage was then served | Store the source's checksum again |
| **Wrong read.** A restarted primary served damage in regions whose checksums it had lost, although its peer had them | Check such a read against the peer |
| **Old data.** A lost block showed as `undecided`, since the stale copy has its own checksum, and a plain `repair` would take that copy | It is `no-good-copy`, and needs an explicit range |
| A failed repair repeated its window forever, so nothing after it was verified | Report it and go on |
| Resync overwrote a target block that failed its own checksum, without a report | Report it |
| An unreadable target block failed a resync, which tried to keep its bytes | There is nothing to keep |
| An image could be a file in `metadata/` | Refuse it, also through links |
| Truncations, damage found while degraded, and reports of deleted volumes stayed unrepaired for up to a cycle, or forever | Rescan at once; rescan on reconnect; close on deletion |
| The age was "now" before the first window, and too young after a short cycle | Start it with the first volume, and take the pessimistic interpolation |
| A clock that was set back hid new damage behind an earlier repair | Report times never decrease |
| On dense data, the search for holes stopped at each table page (4 MiB), and synced the image each time | Consult the table only within holes, and ask for the size only where data ends early |

`verify run` on the secondary had no progress and could not be cancelled. It now forwards slices of about half a second each, which needed no
new message.

## Speed

A million scattered blocks take 14 s with 4 threads per node, or 70,000 blocks/s. The profile is flat (system calls 30%, allocation
13%), and the disk's limit is 93,000 IOPS, so batching several blocks into one request was not tried.

Adopting 4 TB reads it all once, so adopting and then verifying takes two cycles. The benchmark writes an all-unknown checksum summary instead.
With one loop device per node it reached about 2 GB/s, with four 2.9 GB/s; the fix of the hole search came in between.

That cycle showed that yielding by rate is not enough: 40 scans with 16 chunks each in flight filled the loop devices' queues, and
guests fell minutes behind. The scans now share [one throttle](resync.md), which also slows down when its chunks queue.

## The cost to guests

Separate runs with and without verify differ by more than the 10% that is to be resolved. So a test build switched verify on and off, or between variants,
every 130 ms (every second for `saturate`) within one run, and each write was counted for the phase in which it was due. The machines were 8-vCPU VMs
on busy hosts, with both nodes and the load on each. Cells are the median and range of the runs' ratios to the phases without verify.

| Load, with verify at 55 MB/s | Runs | p50 | p99 |
|---|---|---|---|
| `peak`, tmpfs, sparse | 12 | 1.13 (1.02 to 1.17) | 1.13 (0.92 to 1.47) |
| `peak` at half its rate, tmpfs, sparse | 9 | 1.13 (1.03 to 1.19) | 1.06 (0.99 to 1.16) |
| The same, fully written | 9 | 1.09 (1.01 to 1.24) | 1.00 (0.89 to 1.34) |
| Only its timers, without any chunk | 9 | 1.06 (0.94 to 1.11) | 0.92 (0.85 to 1.13) |
| `peak-4k` at half its rate, one disk, fully written | 9 | 1.15 (1.07 to 1.22) | 1.22 (0.88 to 1.90) |

The guess was that a chunk is a turn of hundreds of microseconds. In a profile of the primary it takes 68 µs, which is 8% of what verify uses on an idle pair. Waking and
parking threads takes over a third: each chunk waits for a Go timer, and each search for holes goes to another thread. The timers alone cause two
thirds of the rise in p50. A timer inside the workers' poll has not been tried.

| Attempt | Result | Kept |
|---|---|---|
| Ask for the image's size without a sync (2d16432). Each window that ended in a hole synced on both nodes | On disk, the syncs had added 6 to 17% to p50, in six runs. p99 did not resolve | yes |
| Chunks of 64, 32 and 16 KiB, on disk | p50 rose further as chunks shrank: 382, 418, 434 and 455 µs from 128 KiB down, against 333 without verify. p99 was no better | no |
| Chunks of 32 KiB, or a yield after the read and within the digests, on tmpfs | p50 422 to 430 µs and 421 to 429 µs, against 401 and 417 | no |
| Windows of 4 GiB in place of 1 GiB | p50 205, 186 and 202 µs, against 190, 189 and 204 | no |
| Four chunks for each timer | On tmpfs p50 1.03 in place of 1.09. On disk the typical phase's p99 was 1.18 in place of 1.15 | no |
| 48 chunks in flight in place of 16 (c9d45c5) | Beside `saturate` on disk, where a write takes 40 ms, verify had fallen to 37 MB/s, too slow for 4 TB a day. It now keeps 53 MB/s | yes |

At that full rate, verify cost `saturate` 4.5%, 6.4% and 7.5% of 35,000 writes/s, with both copies on one disk.

## Yielding to queued guests

Continuous verify kept its pace however long guests queued, although a cycle has four hours of slack. On a disk at its limit, its reads are
[9% of the bytes](disk-io.md#peak-on-one-shared-disk). Since d76faa8 it pauses before a chunk while any volume has recently had 16 guest requests in flight.

The pauses need a bound. The first version allowed them until the cycle was 144 s behind its plan. But a new volume that sorts before the cursor puts the cycle hours
*ahead* of its plan, and pausing for that long would miss the deadlines of the old blocks. So the allowance is also a token bucket, which refills at 1/20: at most an
hour in a cycle. A pause between windows was not built, since it reacts only after 2 s. A fixed `verify_rate` never pauses, so the benchmarks, which use it, still pay for verify in full.

`peak` for 3 s on one shared disk, with the default pace (55 MB/s) and the first GiB at the cursor written. Sixteen runs each, alternated in pairs, on two idle 32-vCPU VMs:

| | Write p50, ms | p99, ms | Device reads, MB/s |
|---|---|---|---|
| Before | 3.8 (0.6 to 665) | 275 (14 to 1,187) | about 345 |
| After | 1.2 (0.5 to 1,532) | 127 (2.9 to 2,791) | 230 to 330 |

The reads show that it yields. The medians halve, but lie inside each other's ranges, so the size of the gain is not established. The worst run had a busy host, and a disk at half its speed.
Sixteen more runs, in which the cursor was in a hole by mistake, had p99s of 9.5 to 440 ms: without any verify, this disk is still at its limit. A load that lasts
beyond the allowance gains nothing.

On tmpfs, with `verify_rate`, four alternated runs: `peak-4k` had a p99 of 311 µs on 4.0 cores before, and 302 on 3.7 after; `peak` had 609 on 5.1, and 566 on 4.9.

## Measurements of release 0.2.1

The machine is a 32-vCPU AMD EPYC VM with one virtio disk. Other jobs kept its load average between 30 and 70, and each
process here had 3 or 4 threads, so the speeds are lower bounds.

| Test | Command | Result |
|---|---|---|
| Injected damage, on both nodes, under `peak` (17,600 writes/s achieved) | `go test ./test/verify -full -v -run Injections` | 10,234 injections reported within one cycle with exact blocks and the right node, and repaired. Guests overwrote 4,135 more first. None missed, no wrong read |
| False alarms | `-run NoFalseAlarm` | None in 100 whole cycles over 41 x 100 GiB, beside 1.03 million mutating writes and 52,000 overlapping writes and discards, with 25 kills, restarts and failovers |
| A million scattered blocks in 40 x 100 GiB | `-run Scattered` | 14.7 s from the primary, 14.3 s from the secondary |

Those ran with `TMPDIR` on tmpfs. The reported injections were 1,659 bit flips, 1,816 lost writes, 1,768 misdirected writes, 1,660 torn
blocks, 2,389 writes into holes, 906 flips among hot blocks, 18 truncations and 18 rolled-back images. Unreadable blocks,
failed repairs and the loss of both nodes' power are tested on simulated disks: `go test ./test/simulation -run TestDamage`.

### One cycle over 4 TB

`bench/verify-4tb.sh` compared 40 x 100 GB of non-zero data in **1,549 s** (2.6 GB/s per node) without a report, and stored a
checksum for every block. The images are reflinks in memory, so this shows the software's limit and not a disk's.

| Memory | Primary | Secondary |
|---|---|---|
| Anonymous, at the end | 380 MiB | 303 MiB |
| Peak resident, with mapped guest memory | 657 MiB | 360 MiB |

Beside it, `peak` at 2,000 writes/s made 2.9 million writes without an error or a wrong read. That run had no shared throttle, and starved the guests.
With the throttle, on 8 vCPUs and with `VOLUME_BYTES=536870912`, all 40 volumes at once took 70 and 72 s (300 MB/s). The guests' write p99 was 4.1 and 5.1 ms,
and their longest stall 21 ms.

### Cost

`bench/verify-4tb.sh cost` uses 40 x 128 MiB of written data and direct I/O, with both copies on one disk. In three runs, `verify run` read
1,471 to 1,618 MB/s on both nodes together, which is 85% to 103% of fio's rate.

The cost to guests is smaller than the difference between two runs, so it was measured by [switching verify on and off within a run](#the-cost-to-guests),
on 8 vCPUs. Cells are the median and range.

| Continuous verify at 55 MB/s | Cost |
|---|---|
| Throughput of `saturate`, both copies on one disk | 6.4% (4.5% to 7.5%) |
| Write p99 of `peak`, tmpfs | 13% (-8% to 47%) |
| Write p99 of `peak-4k` at 10,000 writes/s, one disk | 22% (-12% to 90%) |

Verify kept 53 MB/s beside `saturate`, so a cycle over 4 TB under that load would take 21 hours.

## Screening on another thread

With all volumes on one worker, verify's 5.4 + 3.4 µs per guest write were a fifth of that thread. Each chunk of 128 KiB took a lock, 17 turns, a digest, a checksum and a
`Decide` for each block, and 900 bytes on the link.

Nearly every chunk is equal on both nodes and matches both tables, and that finding needs no lock: a write between the two reads can only make them differ. So each node now reads
up to 1 MiB and hashes it in one job on another thread, and the loop compares 256 checksums and 8 digests. Any other chunk, and any with a record, goes to the locked comparison as before.
This is the two-path design that was rejected above. It costs 170 lines, and the second path decides nothing.

`peak-4k` on tmpfs with verify at 55 MB/s, one `perf record` of 4 s each, in µs per guest write on the primary + the secondary:

| | cb9df79 | Screen |
|---|---|---|
| On the loops: comparing | 5.22 + 3.25 | 0.23 + 0.12 |
| On the loops: data maps and table scrubs | 0.17 + 0.16 | 0.04 + 0.03 |
| On the loops: waking threads | in the above | 0.04 + 0.03 |
| On other threads: reading, hashing, listing extents | 0.09 + 0.08 | 1.01 + 1.09 |

The thread pool's own sleeping and waking took another 1.0 + 1.0 µs, for all its users. The benchmark's images are sparse, and a fixed `verify_rate` reads a whole chunk from each block with data. So
both columns read mostly holes, and the larger chunk reads relatively more of them, which also means fewer device requests on a disk. Data maps and scrubs stayed on the loops, since they cost so little.

| Option | Result |
|---|---|
| A second executor for each volume, with its own file | Not built: the table and the sets belong to the volume's loop, so each chunk would still visit it |
| A read by AIO, and then a job for the hashing | Not built: two hand-overs, and the submission of 1 MiB on the worker |
| Screening the blocks of a resync too | Not built: nearly all differ, and a logged payload may not be in the image yet |
| A locked chunk of 128 KiB hashed on the loop, and not on a thread | Idle resync 971 and 960 MB/s, against 972 and 767. Not kept, as it is a turn of 30 µs beside guests |

A scan whose screen spares no chunk, as over an adopted image without checksums, skips it for the next 64 chunks.
