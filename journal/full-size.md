# The checksum table and the logs at full size

## Problem

The main job had been timed for seconds, on 1 GiB. Checksum write-back and log trimming had never run in their steady state on a disk, and a cold read costs a second disk read.
The question was whether the [table](checksum-table.md) needs a new design. All runs here are on 8-vCPU AMD EPYC VMs, on which both nodes, the guests and the loop devices compete for CPUs. Latencies are in µs.

## A working set above the cache

`full` on private disks at 10,000 writes/s: 40 volumes of 248 MiB, all written, with the smallest cache, 1 MiB. That is 10 GB per MiB of cache, where 4 TB and the default have 31.
Three alternated runs of 15 s, after 15 s of warm-up.

| | Write p99 | Read p99 | Device bytes per guest byte |
|---|---|---|---|
| `peak` on 1 GiB | 2,148 (1,676 to 7,078) | 1,038 (858 to 3,832) | 1.04 |
| `full` | 1,774 (1,171 to 2,980) | 913 (586 to 1,409) | 1.08 |
| `full` with the default cache, which holds every checksum | 2,783 (1,606 to 16,114) | 1,314 (785 to 8,155) | 1.06 |

The table's cost is below the noise of these machines, and write-back adds 2% to the bytes written.

## The cold read

Uniform reads of 4 KiB at depth 1 over 4 GiB, on a private disk. Rows `read-warm` and `read-cold`, three runs of 4 s.

| Cache | p50 | p99 |
|---|---|---|
| Holds every checksum | 66 (62 to 69) | 119 (115 to 130) |
| Holds about 6% of them | 77 (71 to 79) | 135 (134 to 150) |

The page and the block are read in parallel, so the second read adds 11 µs here, and not a disk's latency. It does cost a device operation. **The table stays as it is.**

## 4 TB

`bench/full-size.sh` presents 40 x 100 GB of non-zero data to each node. Every image is a sequence of reflinks to one random file of 16 MiB, on four XFS file systems for each node, on loop devices in memory.
So every block is read, compared and checksummed, but the data repeats, and no real disk is measured. The checksum tables, logs and state files of both nodes, 16 GB, are real files on the machine's virtio disk.
Guests write a set that memory can hold, spread over all 4 TB. The cache is 16 MiB in place of 128, so that this set's checksums exceed it. Adopting the images took 23 and 31 minutes on two machines.

The runs below used the single worker before its tuning (the tree of 5d59911, with the early commit).

### A whole verify cycle

`verify run` on all 40 volumes, beside `peak` at 2,000 writes/s on 1 GiB, took 3,564 s and found no difference. The guests held their rate, with a write p50 of 837, a p99 of 4,098 and a longest stall of 32 ms.
Their p99 without the cycle was not measured on that machine.
