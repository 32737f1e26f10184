# The group log

This is its first design. [The background commit](background-commit.md) and [payloads](payload-log.md) have extended it since.

## Problem

A node that served alone committed both files of a volume's log, wrote and synced the image, and acknowledged. That left two ways to a wrong answer after a power loss:

- If both log files were rolled back by under 4 s, nothing named the last writes. They looked like damage, and the excluded peer's copy undid them.
- The result of the sync reached the log up to 10 ms after the acknowledgement. Damage to the block in that time looked like an interrupted write, and was served.

It also cost three writes and three syncs for each guest write, since one volume rarely has two commits to share.

## Options

| Option | Result |
|---|---|
| Never repair a mismatch after a sole node's power loss | Rejected. One flipped bit would then need an operator, although the peer has the block |
| Report each durable record that the image lacks | Built first. Every power loss under load then raised `unclean-restart` for the writes in flight, five simulator tests failed with false alarms, and the damaged block was still served |
| One shared file with only a lower bound for each log | Not built. It notices a rollback, but cannot repair it, and adds to the three writes and syncs |
| A shared log with two files | Not built. Their rollback is the first problem again, for all volumes at once |
| A shared log with three files, which holds the record before the data and the result before the acknowledgement | **Chosen** |
| The same with the payload in it, and the image synced later | Not built. One commit would replace three steps in series, which is the only way to the latency of release 0.2.1. But each byte is written four times, and the image alone would no longer hold the acknowledged writes |

The group log holds each volume's newest one or two pages, and is read as one more source of pages, like the volatile tail. So it needed no recovery rules of its own.
Each generation starts with the whole state. A ring would have had to wait for every volume's own files before it could be trimmed, also for volumes that are closed.

The first version allocated only what was missing. The property test then accumulated unreadable sectors behind the end of all three files, and the node could not start.
Each start now zeroes the unused part.

## What it costs

A degraded write now has three steps in series instead of two: the record, the data, the result. It makes half as many requests of the disk.
The counts are those of a private loop device with ext4, under `degraded peak-4k --rate 10000`: the difference between runs of 6 s and 2 s.

| Per guest write | 2fc8806 | Two log files (5ce782d) | Group log (2f306ec), two runs |
|---|---|---|---|
| Write and sync requests | 2.6 | 7.1 | 3.5 and 3.8 |
| KiB written | 6.5 | 16.7 | 8.4 and 9.0 |

**The latency on a real disk is not established.** The machine was shared, with a load of 35 to 290, and one build's p99 varied 17-fold between alternated runs.
In the last three rounds even 2fc8806 had a p99 of 17, 644 and 457 ms, against 403, 796 and 2,720 for two log files, and 1,467, 5,528 and 1,204 for the group log.
So on a disk that is that slow, the third step may cost more than the shared commits save.

`TestGroupCommitCost` models a disk on which each write and each sync takes 200 µs, however many run at once. A write with its sync alone takes 400 µs there.

| Step | Degraded write p50 | p99 | Syncs of the group log per write |
|---|---|---|---|
| A log starts a commit once its previous one has ended | 2,059 | 3,160 | 0.77 |
| It starts one at once, and the group orders them | 1,797 | 1,997 | 0.77 |

That is 4.5 to 5 times a write with its sync, so this design cannot meet T13. Only the payload in the group log could.

| Also tried | Result |
|---|---|
| `RWF_DSYNC` for a commit's write and a sole node's data, after which the store skips the sync | Kept. It removes a round trip to the kernel from each step, and from a flush's commit. Its gain was within the noise |
| Three batches in flight | Dropped. In the calmer runs it wrote 1.8 to 2.3 times the guests' bytes instead of 1.4 to 1.8, and no gain showed through the noise |
| The group log for flushes in sync | Not built. At 312 flushes/s few would share a batch, and each would write three files instead of one |

### On the event loop

`go test -run '^$' -bench . ./internal/replica`, with 4,096 records, and for the snapshot a million dirty blocks:

| Work in one turn, µs | Before | After | How |
|---|---|---|---|
| A snapshot | 5,748 | 17 | The loop copies the records, and shares the block sets until they change. Another goroutine encodes them |
| The end of a sync | 152 | 21 | It skips the block sets while they are empty |

Both grew with the records since the last checkpoint, up to 2.5 s of writes. The primary now starts a checkpoint at 4,096.

## Other cases closed with it

| Case | Mechanism |
|---|---|
| A backup of the first log file holds a commit that a power loss then tore, and a later process wrote other entries at those offsets | A process's first commit waits for the mirror. Its open count comes from the group log's generation, since the torn commit may have been the only trace of the previous count |
| Both nodes lose power just after a flush, and both copies hold the previous version | A completed write whose record is durable, and which neither image holds, is reported. A write that the log shows in flight is not, since no flush can have covered it |
| Both copies of a checksum page are lost on a volume that also has blocks without a checksum | A lost page's entries have a value of their own. One was free in pages, so no checksum changed |
| A process dies during a sync, and a block of that sync is damaged | Only the flushed version or an earlier write counts as a sign of a failed sync. Any other content had made all unsynced writes count as dropped, and itself acceptable |
| The log of a sparse volume meets a full disk | Every log is allocated when it is created |

## What no evidence can decide

Each row has two histories that leave the same bytes on every disk and at the witness. In each row the node follows the first.

| First history | Second history | Why the second is an inherent limit |
|---|---|---|
| A write is torn in flight, and the guest may read the mixture | The block is damaged before or after that write, and has no other intact copy | The write had given up the old version, and was never acknowledged. The block is reported |
| Both nodes lose an unflushed write, by a power loss or a failed sync, and one keeps some of its sectors | The same, and the block is damaged too | Neither node has kept an unflushed write. The block is reported unless both copies are equal |
| Both nodes lose power, and a write that no log lists has reached a block of a marked region | That block is damaged on both nodes | The same. Only a durable record before each write would tell them apart, which is a sole node's latency for every write |
| Both nodes lose power during a flush, after the log's commit and before the image's sync | The flush ends, both lose power before the log has its result, and both copies are damaged | Every copy is gone. A commit after the sync would turn the report into a failed read, at the price of a second flush in series for each guest flush |
| A block of a sole node is damaged, and the excluded peer has its version | The block was written, and then all three group-log files went back to before that write, with a power loss and before any other file named it | That is a restore of the node's whole metadata to a moment of which nothing later survives, like a memory snapshot. More files only raise the number that must go back together |
