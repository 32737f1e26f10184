# A lossy link

## Problem

With 0.1% of the packets lost, the write p99 of mixed sizes was half a second. Requests are short bursts, so a loss is often the last packet in flight, and no later one reveals it.
Linux then waits for its minimum retransmission timeout of 200 ms, also before a tail loss probe if one segment is in flight. All volumes share the main connection, so all of them wait.

## Measurements

`bench/measure.sh SYSTEM lossy PERCENT PROFILE --touched 128MiB --warmup 3s`, one run of 3 or 5 s each, on 10 CPUs of a busy AMD EPYC VM with Linux 7.3, 250 ticks a second and BBR.
The host withheld 0.1 to 0.3 cores, which alone gives a p99 of several milliseconds. The cells are write p99s in ms.

| Sockets | `peak` at 5,000/s, 0.1% | The same, 1% | `peak-4k` at 1,000/s, 1% | At 10,000/s, 1% |
|---|---|---|---|---|
| Before | 377 | 754 | 166 | 209 |
| **`TCP_RTO_MIN_US` of 5 ms,** which is two ticks or 8 ms here | 10.2 | 11.9; 13.6 | 3.9; 3.6 | 12.6 |
| The same with Reno | | 19 | 3.6 | |
| The same with CUBIC | | 67 | 24 | |

On an otherwise idle machine, single runs of `peak` at 5,000 writes/s had a p99 of 0.63 ms at 0.1%, and of 10.9 ms at 1%. The warning showed 0.86% in a run at 1%.

## Decision

The option is set on every connection between the nodes. The kernel also shortens its delayed acknowledgements to less than that timeout, so they cause no retransmission.

| Option | Why not |
|---|---|
| Probes: a small frame 1 ms after unacknowledged output, whose selective acknowledgement reveals the loss | Not built. It would work before Linux 6.15, and below one tick. But the lanes would need framing, and an idle link's delayed acknowledgements would wake both nodes after each write. A route's `rto_min` serves those kernels, though that was not measured |
| Repeating a late frame on another lane | Not built. The secondary would have to reorder a volume's positions and drop duplicates, to save about 8 ms |
| The short timeout only after a first loss | A rare loss would still cost 200 ms |
| Choosing the congestion control | It [lost on tunnels](separate-machines.md) |

**The cost:** with CUBIC or Reno, a connection that was idle for one timeout restarts slow start, which is up to three further round trips for 128 KiB. That is why the option had been removed once.
A run without loss showed no difference, but its noise was far above three round trips of loopback. The runbook names the `sysctl` that avoids it.

`status` warns once at least 20 segments, and 0.05% of those sent, were retransmitted in each of three periods of 10 s. Retransmissions that the peer reports as duplicates do not count, since a paused peer causes them.
