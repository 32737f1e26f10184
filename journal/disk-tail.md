# The tail on disks

## Problem

In sync, at 10,000 writes/s, commit cb9df79 had a write p99.9 of 2 to 7 ms on disks, and its runs differed fourfold. Nobody knew why.
The target is half of QEMU's p99, p99.9 and write-plus-flush p99. Latencies here are in µs.

*Private disks* are a write-through loop device on tmpfs for each node, with ext4 and its journal. The *shared disk* is the machine's virtio disk, with a volatile cache and both copies on it.

## Earlier experiments

These preceded the work below. They ran on a quiet 32-vCPU AMD EPYC VM, three alternated runs of 6 to 10 s unless stated. The *prototype* is a throwaway mirror of the same design
with flat data structures, and without recovery, checksum table or verify. The *patch* is cb9df79 with a payload log and request tracing. Neither is in the repository.

| p99: write, write plus flush | `peak-4k`, private | `peak`, private | `peak-4k`, shared | `peak`, shared |
|---|---|---|---|---|
| QEMU quorum | 929, 1,535 | 1,386, 2,060 | 1,123, 2,398 | 2,277, 4,776 |
| cb9df79 | 603, 1,148 | 712, 1,182 | 692 to 2,615, 1,573 to 4,850 | 1,947, 3,801 |
| Prototype, two runs | | | 411 and 477, 994 and 1,156 | 1,332 and 4,657 |
| Two raw copies | 178, 242 | | | |

- Of a slow write, 35 to 43% was the wait for Received and for a worker, and 36 to 63% the disks. The flush barrier was under 7%, so it and Received stay.
- A sync or a verify read doubled the device's p99 for other writes. With 35% first writes to a sparse image, the p99 was 2,096 against 604 (one run).
- Sending a write as FUA when its guest flushes after each one cut `commit`'s write plus flush from 700 to 434 without a volatile cache, and hurt with one.
- **Lost: committing flushes to a node-wide log.** Write plus flush took 2,439 against 1,731 (busy host). On ext4 without a journal, nearly every `fdatasync` first writes the inode.

### A node that serves alone, on the shared disk

| | `peak-4k` p50, p99 | `peak` p50, p99 |
|---|---|---|
| cb9df79: record, data and result in series | 1,823, 5,259 | 2,527, 11,141 (busy host) |
| 2fc8806, without a write log | 338, 1,084 | 920, 2,529 (busy host) |
| The patch: payloads up to 16 KiB in three files. It lost writes after a failed image sync | 613, 1,286 | 905, 4,153 (busy host) |
| Prototype: payloads in one file, up to 32 KiB (64 for `peak`); two runs | 225, 450 | 320, 971 and 1,480 |
| One raw copy with `RWF_DSYNC` | 248, 643 | |

### Lost: logging every payload, also in sync

No byte would reach an image before its record is durable, which needs no tail, Received or marked regions. In the prototype, on the shared disk, with two quiet runs of three:

| | In place | Logged |
|---|---|---|
| `peak-4k` p99; KiB written per write | 411 and 477; 8.7 | 395 and 407; 18 |
| The same without deferring and merging image writes, which uniform offsets would hardly allow | | 888 and 1,028; 22 |
| `peak` p50; KiB written per write | 293 and 315; 42 | 300 and 342; 60 |
| `commit`, write plus flush p99 | 2,000 and 2,169 | 920 and 1,007 |

It wins on flushes, ties on writes at best, and wears the disks more.
