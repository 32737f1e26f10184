# Waiting for Received

## Problem

DRBD starts its local write at once. twindisk's primary waits until the secondary has recorded the range as in doubt, so that
neither disk ever holds a write that the other node has not heard of. That puts a round trip before the primary's disk write.

## What it costs

`bench/variants.sh` builds `no-receipt`, which writes at once. These runs made the same two edits switchable in one binary, on commit 14ccbf7:
TLS over vhost-user, 40 volumes, loopback, a 32-vCPU AMD EPYC VM (Zen 3), three alternated runs of 2 s. Write latency is in µs.

| Load | Waiting: p50 | p99 | At once: p50 | p99 |
|---|---|---|---|---|
| `peak-4k`, tmpfs | 90; 87; 84 | 391; 341; 285 | 79; 80; 77 | 342; 459; 279 |
| `peak`, tmpfs | 123; 115; 117 | 614; 563; 594 | 109; 118; 120 | 518; 581; 587 |
| `peak-4k`, disk | 653; 307; 414 | 18,465; 955; 1,527 | 345; 298; 379 | 1,182; 1,016; 1,320 |
| `peak` at 8,000 writes/s, disk | 383; 335; 361 | 1,390; 1,197; 1,208 | 359; 316; 404 | 1,292; 1,248; 2,214 |
| 128 KiB at depth 320, tmpfs, GB/s | 5.23; 5.20; 5.20 | | 5.54; 5.66; 5.51 | |

Waiting costs 8 µs of the median on tmpfs, where Received and Done share a packet and the two writes run one after the other. It costs 6% of
saturated throughput, probably because the payload has left the CPU cache by the time it is written. On disk, and at p99, the ranges overlap.
`peak` ran below its full rate on disk, because that overloads a disk that both copies share. A real network was not timed: by the formula, the round trip adds to
a write only where the primary's disk is the slower one.

## What it saves

Without the invariant, the survivor of a crash does not know what the old primary wrote, so the rejoin must compare all of that node's intent
regions. The scenario is the last one of `bench/failover.sh`: the primary is killed after 5 s of `uniform`, and rejoins after 2 s more. On tmpfs:

| | Waiting | At once |
|---|---|---|
| To compare | 203; 190; 205 MB | 4 TB in each run |
| Copied | 141 MB | 141 MB |
| In sync after, ms | 481; 475; 511 | 1,184; 1,022; 993 |

The volumes held only 512 MiB, and holes compare at no cost, which is why the times are close. Fully allocated, 4 TB take half an hour at the
2.2 GB/s of the test disk, and the pair cannot fail over until then. That is worth more than 8 µs, so the wait stays.

## Received on the header

The invariant needs the secondary to know a write's range, not its bytes, and the header has a digest of its own. So Received is queued on the
header, and leaves at the end of the turn, even if the payload is still in transit. From `earlyReceiptSize`, 32 KiB, it was also pushed out at once,
in a packet of its own, so that the primary writes while the secondary still decrypts. That push by itself:

| Load | With the push | Without |
|---|---|---|
| `peak`, tmpfs, p50 | 123; 115; 117 | 114; 108; 119 |
| p99 | 614; 563; 594 | 561; 534; 603 |
| `peak` at 8,000 writes/s, disk, p50 | 383; 335; 361 | 376; 343; 410 |
| p99 | 1,390; 1,197; 1,208 | 1,284; 1,450; 1,498 |
| 128 KiB on 40 volumes, GB/s | 5.00; 5.03 | 5.17; 5.32 |
| 128 KiB on one volume with lanes, GB/s | 1.54; 1.72; 1.74 | 1.96; 1.68; 1.86 |

The push gains nothing on tmpfs, and perhaps some p99 on disk. It costs a saturated node 4 to 8%. So it stays, except for payloads on a [lane](large-writes.md).
