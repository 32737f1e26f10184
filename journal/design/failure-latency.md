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

# The stalls and the resync, traced

## Method

A throwaway patch recorded each request's steps, each callback over 250 µs, and the pacer's chunks. Variants were switched every 250 ms within one long resync.
The 8-vCPU machines lost up to 5 cores to their hosts. Idle polling in the VM (`haltpoll.guest_halt_poll_ns` of 20 ms) mostly lowered that to under 0.2, and their latencies below were measured with it.
Both nodes and the guests still nearly fill 8 CPUs, so only the 32-vCPU machine resolves ratios.

**Part of the earlier miss was the harness.** It polled `status`, which starts two processes, and only during the resync. With the guests on two CPUs of their own, their lag's p99 was then 20 ms instead of 0.7.
It now follows the nodes' logs (e18ff1d). That alone lowered the resync's ratio on 8 CPUs from 4.0 to 2.6 and 2.7.

## The stalls

| Change | Measure | Before | After |
|---|---|---|---|
| Sentinel connections (d387227) | Stall at a secondary's crash, ms | 94 to 116 | 21 to 38 |
| A tick at the moment of `peer_timeout` (72be39b) | Stall at its silence, ms | 408 to 551 | 441 to 486 |
| The group log is read in place | Its share of a restart, ms | 32 to 49 | 13 to 30 |
| The resync follows the opening of the sockets, and the heap's prefault follows the start by 250 ms (10eff10) | From the link until the sockets serve, ms | 13 and 44; with the prefault, 9 to 317 | 7 to 11 |

Only the last thread of a killed process destroys its address space, and any other closes a private descriptor table at once. So two threads each keep one idle connection in such a table, and at least one ends early.
A second process could report the death too, but costs memory and a second life cycle. The end of a sentinel alone is no proof, because a proxy or a firewall can cause it. So a heartbeat must also stay unanswered for 10 ms, which is half of the remaining stall.

A silence is noticed 500 ms after the last heartbeat's reply, and the exclusion takes about 10 more. So a stall of up to 510 ms remains possible.

## The resync's p99

**The scan is not the main cause.** The source runs the mirrored write path and the sole node's durable one together. Each cell is the median p50 and p99 of four or five slots, on 32 vCPUs, where those in sync were 308 and 989.

| The scan | Unchanged | The commit does not wait for Received | The same, and no payloads |
|---|---|---|---|
| Paced, with limits of 20 and 30% | 641, 1,899 | 646, 2,223 | 619, 1,787 |
| At its minimum of 80 MB/s | 683, 2,057 | 519, 2,373 | 532, 1,724 |
| Off | 559, 1,744 | 486, 1,564 | 527, 2,124 |
| At its minimum, with a second worker from a load of 0.4 instead of 0.9 | 439, 1,948 | **354, 1,563** | 460, 1,531 |

| Attempt | Gain by itself | Kept |
|---|---|---|
| No wait for an excluded peer's Received | p50: 0 to 24%, also on 8 CPUs. p99: none beyond the noise. The recovery model holds with it, also with its large bounds | Yes |
| An earlier second worker | p50: 14 to 36%. p99: 5 to 34%. On 8 CPUs that both nodes share, both were 13 to 105% worse | From 16 CPUs |
| The pacer's limits of 10 and 20% for a resync too | Not measured by itself. The first two rows bound it | Yes |
| No payloads during a resync, since the record's commit overlaps the round trip | None. It would also let small writes tear | No |
| Chunks of 64 KiB | None: the p50 was 2 to 35% higher on 8 CPUs | No |
| Listing holes without a set (7ff368a) | It removed 22 MB of garbage from one check of sparse images | Yes |

The losing variants were one-line switches, and were not committed. Not tried: skipping the blocks that a guest has overwritten since the connection. About half of the compared bytes needed no copy, but that changes the recovery rules.

## Results

**The stalls meet T12. The resync misses the limit of 1.5, and so does the idle resync its 80%.** These are single runs of commit 28b97b2 on a quiet 32-vCPU AMD EPYC VM, on private disks, with phases of 4 s.
A third crash run had a stall of 41 ms, but its host had disturbed the normal phase.

| Fault | Stall, ms | Normal p99 | Ratios: degraded | Resync | Afterwards |
|---|---|---|---|---|---|
| `crash` | 20; 21 | 836; 1,028 | 0.97; 0.62 | **2.20; 2.02** | 1.45; 1.32 |
| `silence` | 468 | 848 | 0.81 | **4.06** | **1.52** |
| `takeover` | 3,187 | 938 | 0.76 | **2.19** | 1.26 |
| `restart` | 270, and 229 until the sockets serve | 1,057 | | 0.95 | 0.97 |
| `outage` | 1,775 | 872 | | 1.20 | 1.38 |
| `crash`, cb9df79 | 122 | 1,425 | 2.99 | 6.81 | 0.71 |
| `crash`, 2fc8806 | 93 | 1,835 | 0.32 | 1.46 | 0.48 |

After an outage, the guests' backlog now counts as part of the stall for 3 s. It had been in the resync's phase, so the earlier figure of that row is not comparable. The resync of the `silence` run was not traced.

Five alternated runs of commit 792b182 on 8 vCPUs, with phases of 2 or 4 s, gave these medians and ranges. Their normal p99 varied up to tenfold or more, so they give no ratios.

| Measure | Now | cb9df79 | 2fc8806 |
|---|---|---|---|
| `crash`: stall, ms | 22 (16-37) | 85 (82-109) | 91 (85-107) |
| `silence`: stall, ms | 452 (441-486) | 404 (381-463) | 427 (403-474) |
| `restart`: until the sockets serve, ms | 176 (158-510) | 246 (226-306) | 328 (263-356) |
| Idle resync, MB/s | 1,008 (918-1,146) | 1,214 (1,126-1,296) | 1,192 (1,091-1,314) |
| Mirrored writes, MB/s | 1,677 (1,491-2,073) | 1,657 (1,025-2,046) | 1,546 (1,287-2,051) |

The host withheld three cores in the restart of 510 ms. The idle resync is bound by the 8 CPUs, and reached 1,400 MB/s on 32. Both nodes read and hash each byte before it is overwritten. Why it is slower than cb9df79 was not found.

The full series has not been run. With each old commit's `bin` directory, it is:

```sh
env SECONDS=20 RUNS=5 ROWS='T12 T13-outage T13-idle' bench/compare.sh 2fc8806=DIRECTORY cb9df79=DIRECTORY bin
```
