# NBD clients that never read

## Problem

4,000 connections to 39 volumes each sent 64 reads of 128 KiB and received nothing. Each limit was per connection: 4 MiB of reads, 192 KiB of
output, a send buffer of 2 MiB, and a pool buffer for 200 ms. So the connections held the pool in turns, and memory grew with their number.
The same kind includes small reads, unread status replies, partial writes, and idle connections that use up the limit of 4,096.

## Options

| Option | Verdict |
|---|---|
| A low connection limit per export | It refuses legitimate clients, and leaves the turns at the pool |
| Disconnect any client that stalls | `nbdcopy` stops reading on all of its connections while its destination is slow |
| A budget for the node | It needs a lock on the write path, and one export could use it up |
| **An account per export, on its loop** | Chosen. A result leaves the pool at once, which also removed the code that dropped and repeated reads. A client is disconnected only if more than eight stall and another waits |

Only congested output is charged. A smaller amount leaves at the end of a turn without an event, so its charge would go stale and get idle clients disconnected.
A send buffer starts at 64 KiB, since 4,000 buffers of 2 MiB are kernel memory that no account sees. A client that reads first and stalls later still gets the large one.

## Measurements

One run each, on a shared VM at a load average over 50. A client on another volume wrote 4 KiB at depth 1.

| | Writes/s before | In each of the next 10 s | Anonymous memory |
|---|---|---|---|
| Before | 6,478 | 37, 26, 28, 349, 739, 1,944, 2,403, 2,079, 2,183, 4,965 | 745 MiB |
| After | 7,128 | 2,041, 2,027, 2,536, 4,879, 4,956, 4,989, 4,814, 5,657, 4,374, 6,570 | 377 MiB |

The memory is that of 39 accounts, with the garbage collector's slack. With 4,000 connections to 4 volumes the whole process peaked at 123 MiB.
The other volume still shares the CPUs with the reads that are executed, up to 4 MiB per export every 2.5 s.
