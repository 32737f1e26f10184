# The pace of a checkpoint

## Problem

A checkpoint starts at half of the ring, and writers wait from three quarters on. With the default log that leaves 64 MiB: 1.7 s at 39 MB/s. Each volume's state takes a write and a sync.
400 volumes, two at a time, on a disk of 15 ms need at least 3 s ([S770](../bugs/S770-log-checkpoint-excludes-healthy-node.md)).

## Options

| Option | Result |
|---|---|
| Skip the volumes that have not changed | Not built. A start calls a state too old if its `replay_offset` precedes the log's start, and a log too old if it lacks the state's `log_offset`. A skipped state would look like a restored one, so this needs a new kind of evidence in the log, and gives up the second check. It also gains nothing with hundreds of busy volumes |
| Always store 64 at once | Not built. The main job's checkpoint needs under 1% of its time, and would put 80 writes before the guests' |
| Start earlier | It gains a factor of two at most, and costs more checkpoints |
| **Double the parallelism for each thirty-second of the ring beyond the half, from 2 up to 64** | Kept. It has no state and no estimate of a rate. A checkpoint that ends within 8 MiB is as before |

A start, a stop, and a checkpoint for whose lock another task waits use 64 at once. So a stop no longer waits for the slow end of the checkpoint that follows an exclusion or a start.

**Invariant.** Only the order of the stores changes. The log's start still moves only after every replica has stored its state, and only to the lowest `replay_offset`.

## Progress

A writer that waits for room counts each stored state as progress of its disk. Counting all of them would be wrong: checkpoints that free nothing repeat for ever, and would hide the stall.
So only the running checkpoint and the next one count. A state file that hangs still ages in its own volume's meter.

## The checkpoint at an exclusion

The guests' stall at the loss of the secondary [had doubled](cost-of-the-0.6-fixes.md#a-crash-of-the-secondary), and the checkpoint of S652 was a suspect. It is not the cause.
These are timers in a throwaway build, with 40 volumes on private disks, three shared vCPUs and 2,000 writes/s:

| Step | Time, ms | In the stall |
|---|---|---|
| The checkpoint | 12 to 21 | No. It follows the copy of the log, which takes 64 to 152 ms |
| The check of the images' paths for L126, one after another | 15 to 24 | Yes: each wakes a thread |
| The same in parallel, which an exclusion now does | 7 to 15 | Yes |

In alternation, the stalls were 57, 47, 37 and 54 ms with the serial check, 34, 41, 37 and 46 with the parallel one, and 40, 37, 30 and 40 without any. They were not measured again on an idle machine.
A path that hangs no longer keeps the later volumes unchecked either (`TestHungImagePathDelaysNoOtherCheckAtAnExclusion`).

## What remains

- A checkpoint still costs two writes and two syncs for each volume. 1,024 volumes on a disk of 1,500 IOPS need at least 1.4 s for each 128 MiB of log, and a disk without a queue gains nothing. That is calculated, and was not run. A larger `log_size` helps there.
- The rule for slow copies can still exclude a node whose checkpoint keeps writes waiting for several seconds.
