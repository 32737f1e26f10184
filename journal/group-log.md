# The group log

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
