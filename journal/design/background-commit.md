# The background commit

## Problem

In sync, a record reached the disk only with the next flush or checkpoint, up to 3 s later. After a power loss of both nodes, any block of a marked region could
therefore hold a write that no log lists, and recovery had to accept unknown content there. The aim was to make every record durable within about 10 ms, for at most 5% of the write p99.

Room in the log was also only a convention. A start that logged one entry for each unreadable block ended in a panic.

## Options

| Option | Result |
|---|---|
| Each volume commits its own file every 10 ms | Not built. 40 volumes would make 4,000 syncs a second |
| Each volume posts its new entries to the group log, as a sole node's commits did | Not built. That is 4,000 messages between loops a second, and as many replies |
| The group log reads the tails, which are shared memory | **Chosen.** An append adds one atomic store and one atomic load. An idle node's first append sets the timer |
| Keep the group's limit of two pages per volume, and commit both of a volume's files whenever a page closes | Not built. By calculation, 320 further syncs a second at 20,000 writes/s. The group now holds 16 pages |
| Write each batch to all three files | Not built. In sync the peer has the same records. Only the first batch of a generation goes to the mirrors |
| Commit a flush to the group log instead of the volume's file | Lost in an earlier experiment on a busy host: a write plus flush p99 of 2,439 µs against 1,731 |
| Log every payload, also in sync, so that no write is unlisted | Lost in the prototype. It ties on write latency at best, and writes up to 2.6 times the bytes. [The disk's tail](disk-tail.md) has the table |

It replaced the commit of idle logs by the control loop's poll. The second commit after a flush that ends a rejection stays: without it, a window of 10 ms would remain in
which a power loss and a torn write leave a flushed block unreadable.

## What it costs

A throwaway patch switched the commit on and off in slots of 400 ms within one run, in random order, and dropped each slot's first fifth. The figures are the median
of the slots' p99 in µs, and in brackets the p99 of all slots together. The machine was a VM with 8 AMD EPYC cores on a shared host, which also ran the guests.
The load was `peak-4k`, at 20,000 writes/s on tmpfs and 10,000 on disks. Each cell has 33 to 75 slots.

| Where the commit ran | Storage | On | Off | |
|---|---|---|---|---|
| On the worker (c692efb) | tmpfs | 481 (1,275) | 391 (558) | +23% |
| | Private disks | 851 (1,218) | 776 (1,134) | +10% |
| On the worker, in the runs of the next two rows | tmpfs | 400 (569) | 388 (419) | +3% |
| | Private disks | 617 (834) | 530 (683) | +16% |
| On a thread (4b7d6b4) | tmpfs | 388 (514) | 388 (419) | 0% |
| | Private disks | 582 (674) | 530 (683) | +10% |
| | The shared disk | 1,374 (4,139) | 1,696 (4,081) | −19% |
| The same, while the host was busy | tmpfs | 1,521 (2,353) | 1,432 (3,320) | +6% |
| | Private disks | 2,899 (5,318) | 2,909 (5,054) | 0% |
| | Private disks, `peak` | 7,686 (12,027) | 7,378 (9,024) | +4% |
| | The shared disk | 14,357 (16,636) | 14,961 (17,869) | −4% |
| The same, on a second VM | tmpfs | 672 (1,188) | 773 (1,084) | −13% |
| | Private disks | 1,785 (2,215) | 1,554 (2,314) | +15% |

On a thread, the runs differ by −19 to +15%, so the noise exceeds the effect. Private disks never show a gain, and may pay up to 10%.
**These runs neither show nor refute the limit of 5%.**

The wrong guess was that one small turn every 10 ms could not matter. It reads 40 tails that have left the cache, and a turn of 100 µs would take exactly the 1% of the time that decides the p99.
The turn itself was not timed. The group's loop is now a background loop, and returns to the workers while a sole node's writes wait for it.

### On a quiet machine

Commit 1b43633 on a 32-vCPU VM, with the commit switched every 0.5 s. Each pair is one run's median p99 over 15 slots, on and off.

| Storage | On / off | |
|---|---|---|
| tmpfs | 228 / 213; 238 / 231; 217 / 190 | +3 to +14% |
| Private disks | 1,474 / 717; 586 / 522; 463 / 536 | −14 to +106% |
| The shared disk | 1,794 / 1,327 | +35% |

**That missed the limit of 5%.** In a profile on tmpfs, the commit took 0.5% of the primary's CPU time, so its own work is not the cause. On another machine one run had 408 / 273, and the next 172 / 176.
That suggests the CPU on which its thread wakes, which was not confirmed. Each slot with the commit also starts with the entries of the slot before it.

### After the placement of threads

[Other threads no longer wake on a polling CPU](thread-placement.md). The commit was switched in slots of 100 ms, without each slot's first fifth. Figures are ratios of the p99 with the commit to that without, with 95% intervals from resampling pairs of adjacent slots.

| Storage | Series | Pairs | All slots together | Mean of the pairs | Median of the pairs |
|---|---|---|---|---|---|
| tmpfs | Three runs of 16 s | 239 | 0.99 (0.94-1.06) | 0.99 ± 0.06 | |
| | One of 40 s | 199 | 1.00 (0.90-1.08) | 0.99 ± 0.07 | 1.00 (0.98-1.03) |
| Private disks | Three of 14 s | 207 | 1.09 (0.94-1.39) | 1.05 ± 0.08 | |
| | One of 60 s | 300 | 0.94 (0.78-1.08) | 0.99 ± 0.08 | 1.01 (0.96-1.05) |
| The shared disk | Three of 14 s | 209 | 1.27 (0.81-1.77) | 1.03 ± 0.08 | |
| | One of 60 s, on a busy host | 300 | 1.02 (0.74-1.37) | 1.03 ± 0.06 | 0.99 (0.96-1.05) |

**No cost is measurable any more, and a typical slot pays at most 5%.** On disks, a few stalls decide the p99 of all slots together, so that figure cannot resolve 5%.
A new generation, which is one durable write of up to about 1 MB every 5 s at `peak`, may add to those. Only `peak-4k` was measured. A series on an overloaded host, with a p99 of 16 ms and more, is omitted.

## Room in the log

A reservation that each caller passes to `Append` would have changed every writer of the log. Instead the log counts the Write entries that have no end yet, and keeps their room.
An entry that still does not fit is dropped, the tail is marked incomplete, and every later commit fails. The next start then sees what a power loss would leave, which recovery already handles.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| The property test, seed 334 | A bad sector in the first file, which is ahead of the mirrors in sync, stopped the start | Two readable files suffice, and so does one if the rest is only background batches |
| Reading | A batch could start before the process's first generation, and overwrite the previous one | Batches wait for it |
| Another reader | A sole node's commit that waited for 5 s behind a stalled batch went to one file only | Any waiting commit selects all three |
