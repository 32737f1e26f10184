# Latency through a failure

## Problem

[The payload log](payload-log.md), [the pacer](resync.md) and [the work on the tail](disk-tail.md) had been timed only on noisy machines, where they missed their targets.
The guess was that the noise caused the misses. It was wrong. Latencies are in µs, at 10,000 writes/s. All figures precede the scheduler changes of commits 7361e9e to f3a370c.

## On a quiet machine

`bench/compare.sh` on a 32-vCPU AMD EPYC VM, before commit 71d6fb0. The first two rows have two runs of 4 s, and the others one of 5 or 6 s.

| Row | Result | Reference | Target |
|---|---|---|---|
| `T13-shared-4k`, p99 | 1,369 and 1,582 | 2fc8806: 954 and 1,075 | 1.1 times |
| `T13-shared-peak`, p99 | 6,017 and 14,900 | 2fc8806: 2,136 and 2,241 | 1.1 times |
| `T3-private-4k`, p99 | 1,227 | QEMU 978, raw copies 238 | Half of QEMU's |
| `T3-private-peak`, p99 | 1,163 | QEMU 1,378, raw copies 236 | Half of QEMU's |
| `T12-crash`: stall; p99 degraded, in the resync, afterwards | 113 ms; 2,687, 8,356, 1,868 | Normal: 791 | 50 ms; 1.5 times |
| `T12-restart`: stall; p99 in the resync, afterwards | 323 ms; 3,326, 2,097 | Normal: 967 | 300 ms; 1.5 times |
| `T13-outage`: stall; p99 in the next 5 s, afterwards | 1.9 s; 210,000, 3,195 | Normal: 2,195 | 1.5 times |

Single runs on a busier 32-vCPU machine gave stalls of 442 ms for `T12-silence`, 3.2 s for `T12-takeover`, and 254 and 283 ms for `T12-restart`.
The idle resync reached 47% of the limit. The best run of `T12-crash` there had a p99 of 549, and 1.8, 2.8 and 1.8 times that in the later phases.

## A secondary's crash

In the nodes' logs of that run, the connection was reset 110 ms after `kill -9`. The refused dials then took 5 ms, the syncs 4 and the witness 3.
Linux destroys a process's AIO context and address space before it closes its sockets. On tmpfs, without such a context, the reset had come after 36 ms.
So 50 ms needs disk I/O without AIO, or a second process that reports the daemon's death. Neither was built.

## A sole node

A sole node writes 2.7 to 2.9 bytes to its device for each byte of `peak`, which is 545 MB/s in 20,500 operations. For `peak-4k` it writes 5 to 7.
On the busier machine's shared disk, `peak` was overloaded at 468 MB/s.

A profile also showed the group log on a thread, with 4,700 sleeps a second: nothing read the flag that should have returned it to the workers. Commit 71d6fb0 reads it.

A throwaway patch changed one switch every 330 ms within a run, in random order. Each cell is the median p50 and p99 of 12 slots, on the busier machine.
Switches that cannot affect `peak-4k` moved its p99 by up to 13% on the shared disk, and by 40% on private disks.

| Variant | Shared, `peak-4k` | Shared, `peak` | Private, `peak-4k` | Private, `peak` |
|---|---|---|---|---|
| The group log on a thread | 348, 1,036 | 1,270, 4,293 | 107, 373 | 246, 1,221 |
| On the workers, as in all rows below | 383, 1,114 | 1,851, 6,619 | 79, 461 | 163, 836 |
| A large write's end waits for the next batch | | 1,753, 5,439 | | 146, 705 |
| Payloads up to 8 KiB | | 1,229, 5,046 | | 154, 700 |
| Unsafe: a large write over a payload is not logged | | 1,262, 4,112 | | 161, 831 |
| Unsafe: one file instead of three | 173, 799 | 655, 3,178 | 56, 827 | 117, 598 |
| Both unsafe variants | 172, 643 | 590, 2,261 | 58, 791 | 133, 725 |

**The workers are a trade-off.** On private disks they lowered the median by 14 to 34% in every series, with no consistent change of the p99.
On the shared disk they raised the p99 of `peak`: 1.5 times above, 2.1 times in a series of 30 slots, and 1.2 times on an 8-vCPU machine. The cause was not traced.

Only the last row reaches the p99 of 2fc8806 for `peak`. So the limit is the three durable copies of each payload, and the large writes that join them.
Not built: logging only those blocks of a large write that overlap a payload. Leaving out those writes altogether saved 10 to 22% of the bytes.

## In sync

The same method, on private disks. Each cell has 24 slots on an 8-vCPU machine, and then 14 on the busier one, which lost a core to its host. No variant clearly lowered the p99 on both, so none was kept.

| Variant: p50, p99 | `peak-4k` | `peak` |
|---|---|---|
| Unchanged | 242, 614; 159, 1,360 | 578, 2,441; 309, 2,114 |
| Verify reads in steps of 64 KiB | 242, 999; 173, 1,139 | 578, 2,540; 324, 2,425 |
| `io_submit` in the same turn | 251, 598; 141, 963 | 606, 2,621; 317, 1,835 |
| Both nodes always spin | 233, 1,425; 136, 754 | 301, 2,851; 229, 1,573 |
| Unsafe: the primary does not wait for Received | 231, 684; 158, 1,065 | 545, 2,523; 295, 1,327 |

In a new profile of `peak-4k`, the primary's turns took 43 µs for each write, 8 of them in `io_submit`. So its worker is less than half busy, and the earlier 73 µs
do not explain the miss. What does explain it is not known.
