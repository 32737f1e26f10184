# Changed extents

## Problem

An incremental backup needs every extent that differs from the previous backup, on whichever node is the primary that night. A missing mark is silent, and stays in every later increment.
A needless mark, or a needless full backup, costs only time.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Compare the checksum table with a copy in the backup | No state in the daemon, but the sums have 32 bits and no key. One change in 2^32 is missed, a guest can choose collisions, and each backup reads 0.1% of the volume's size |
| A keyed or longer hash for each extent | Each 4 KiB write would read its extent, or the table would grow fourfold |
| A write position for each extent | One structure for any number of backups, but 8 bytes for each 64 KiB: 3.7 GB for 30 TB, against 57 MB for a bitmap |
| Use the dirty set, and never clear it | It is a replica's own, and a resync must clear it |
| Keep the retired log | A day of records is 80 GB at 20,000 writes/s |
| Each replica marks whatever changes its own image, including a resync's copies | No bitmap would cross the link. Wrong: a node misses a write, a backup, and a discard that restores the old content. The resync copies nothing, and the extent differs from the backup |
| The plan: a backup's start is a log entry on both nodes, and the summaries carry the sets at a connection | A sole node keeps writing between its summary and the link, so that needs a second exchange anyway. The entry must also be held and repeated like a flush, and be ignored by a replay over a later checkpoint |
| **Local bitmaps that are complete or absent, and one frame that copies them** | Chosen |

## Why it is small

- **A superset is right, so nothing is atomic.** A bitmap starts before its snapshot's instant, and the earlier ones are cloned at that instant. The writes in between are copied twice. The two nodes need not start at the same position, nor have the same bitmaps.
- **The log already has the marks.** A record names its blocks, so a replay marks them again. Any checkpoint's bitmap is then complete, and starting or deleting one is just a checkpoint.
- **One frame serves the start, the deletion, the resync and `--accept-loss`.** It replaces a range of the peer's bitmap. The primary appends a record and queues its frame in one turn, and the secondary appends in the link's order, so the part has every earlier mark.
  A bitmap that is new to the secondary starts with every extent, so an interrupted copy needs no flag.
- **There is no commit.** The base's bitmap keeps collecting until the client deletes it, so a backup that is killed at any point loses no mark.
- **Growth is not marked.** A bitmap stores the volume's size, and the rest counts as changed. The nodes grow at different times, and a copy would have erased the earlier one's marks.

Repairs and resyncs mark nothing, since they restore what guests have written. The first draft marked every settlement. A replaced disk would then have had a full bitmap, and a copy could have erased the mark of a settlement that the secondary had made and the primary had not.
An operator's choice changes the content without a record. It is marked and stored on both nodes before anything is written. The first version missed that [a failover beside an `undecided` block](../bugs/L550-increment-lacks-undecided-block.md) does too.

The one new log entry deletes the bitmaps of a node that connects without being listed, or is promoted by force. A checkpoint would do, but after its failure the memory would say that nothing is left to delete.

## What the model shows

`spec/bitmapmodel` has 339,752 states, and a counterexample without each of ten rules. The least obvious is this: a snapshot's own flush is not published at the witness, so a restore of a sole node could undo a write that the backup has, with its mark.
A tracked snapshot is therefore followed by a guest's flush, after the guest's writes have resumed.

## Limits

- A restore that goes unnoticed, which the guarantees list as assumptions, can also leave a bitmap that lacks a mark, if it returns to the milliseconds between that bitmap's start and its snapshot.
- Discards can make a sparse volume's bitmaps outgrow their allocated space. If the disk is full too, a checkpoint deletes them rather than fail.

## Measurements

A shared AMD EPYC VM, 10 CPUs, tmpfs, 40 guests at 20,000 writes/s, one bitmap that starts empty. Three alternating runs of 8 s:

| `peak-4k` | Without a bitmap | With one |
|---|---|---|
| p99 (µs) | 1,140 (1,025 to 1,427) | 1,084 (1,024 to 2,154) |
| Cores | 2.33 (2.27 to 2.44) | 2.28 (2.22 to 2.47) |

That noise exceeds the target of 3%, so `perf` measured the share of `MarkChanged` in both nodes' samples: 1.4% on `peak-4k`, and 1.1% on `peak`. Nearly all is cache misses in the set. A second bitmap, as during a backup, should double it, which was not measured.
Without a bitmap, a write tests one field of a cache line that is prefetched anyway.

The first recipe for other tools compared the delta export with the increment alone, by `"backing":null`, so that it read only the changes. That passes an increment whose zero flags were never written, since those clusters read as zeros without a backing file too. The recipe now compares the whole chain.

## Seeds

| Test | Seeds | Result |
|---|---|---|
| `TestRandomBackups` | 2,500 | 49,527 increments and 165 later full backups. No mark was missing |
| The same, with three storage faults | 3,000 | 64,889 and 317. No mark was missing. Seeds 21882 and 21958 failed checks of availability, and were not analysed |
| `TestRandomBackupsBesideOutdatedReplica` | 300 | 10,129 and 15 |
| `TestRandomBackupsStayIncremental` | 1,500 | No crash, power loss, cut or switchover caused a full backup |

## Other guests beside a backup

**The first version missed the target of 1.25 times their p99.** A full backup at 200 MiB/s to the same storage, beside 40 guests with `peak-4k`, in separate runs. The host had a load average of 100 to 330 on its other CPUs.

| Storage, runs | p99 without (µs) | With | Ratio |
|---|---|---|---|
| tmpfs, 2 | 4,313 (2,687 to 5,939) | 5,841 (5,612 to 6,070) | 1.35 |
| tmpfs, 3 | 3,351 (3,209 to 11,100) | 4,190 (4,004 to 9,019) | 1.25 |
| tmpfs, 3, with the least noise | 1,165 (914 to 1,391) | 3,955 (2,970 to 5,620) | **3.4** |
| Loop devices, 10,000 writes/s, 2 | 2,644 (1,952 to 3,336) | 4,177 (3,643 to 4,710) | 1.6 |

Noise raises the baseline, so the highest ratio is the most credible. By `perf`, the export takes 15% of the primary's 1.9 cores, in the image's copy and the socket's, on the workers that serve the guests. The command takes 0.7 cores.
One run of 3 s each gave 1,743 µs without a reader, 2,896 with `fio` reading 64 KiB at depth 1, 2,398 with 32 KiB, 2,474 with 64 KiB at a quarter of the rate, and 3,609 with the command.
So part is the daemon's, and may not fall with the rate. Reads of 64 KiB count as bulk turns, and 32 KiB do not.

### Off the guests' workers

The export ran in turns of up to 512 KiB on the worker that serves all guests. Now its connections have an event loop group of their own, and a thread reads and checks the blocks, as for verify.
A background loop of the same group would still have cost a worker each socket event, and its whole turns under a light load.

That alone left the worker about a tenth of a core, half of it for waking a thread for each read, and one run had 499 µs against 287 without a backup, and 444 with the old code. So the command now reads 128 KiB at once.
Separate runs differ too much, so the rows now pause the backup every half second. The cells are the ratio of the p99s on 32 vCPUs, with `peak-4k` on tmpfs.

| Variant | Ratios |
|---|---|
| Before | 1.32; 2.23 |
| **Both changes** | 1.14; 1.23; and 1.25 on commit 8dea909d |
| The same, with the command's threads confined to quiet CPUs | 1.39; 1.40 |
| Both changes on private disks, on a host that withheld CPUs | 3.2 ± 1.4 |

The row of 3.8 times was an earlier series of separate runs, so only part of the distance to it is this change's.
**On 12 CPUs of a crowded machine the changes gained nothing** (3.4 against 1.9). There the command shares CPUs with the workers: on other CPUs it gave 1.3 against 1.7, and with `SCHED_IDLE` 2.2 against 2.8.

### Tracking, in alternating phases

The rows `tracked` start an empty bitmap on each volume for half a second, and then delete it, 30 times. That is the worst case, since each first mark allocates, and the phase follows 40 snapshots.
On commit 8dea909d, the ratios of p50 and p99 were 1.06 and 0.996 ± 0.023 for `peak`, and 1.15 and 1.11 ± 0.13 for `peak-4k`. A further run of `peak-4k` on 12 quiet CPUs had 1.11 and 1.20 ± 0.09, and a backup there 1.68 ± 0.13. The medians contradict the profile's 1.4% above. The cause was not traced.
