# Payloads in the group log

## Problem

A sole node made three things durable in turn: the record, the data and the result. Its write p99 on the shared disk was 5,259 µs, against 1,084 for release 0.2.1, which has no log.
[The group log](group-log.md) could not do better without the data. The targets were 1.1 times that release on the shared disk, and 1.5 times the p99 in sync on private disks.

Earlier experiments gave these p99 for `peak-4k` on a quiet machine: 1,286 µs for a patch with payloads in three files, 450 for a prototype with one file, and 643 for one raw copy with `RWF_DSYNC`.
The patch lost writes after a failed sync of the image, because it wrote each payload only once.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Where are pending payloads kept? | In a copy that the replica owns. A wrapper of the image's file lays them over every read, so verify, resync and snapshots needed no change | Keeping the guest's buffer and lock until the image is written, as the patch did. That splits each write's end in the primary, and the data is gone when the sync fails |
| How do they reach the image? | In rounds: write the newest version of every pending block, sync, commit the release, forget. A failed round forgets nothing, so no state says "written" | Writing each at once, which needs an order between overlapping writes, and a second path after a failed sync |
| How is space reused? | Five segments. Each generation starts with all logs' pages, and names the earlier segments whose payloads are unreleased | Two halves with the payloads copied forward: a burst of megabytes at each switch. A true ring: it needs an anchor block, which is a further durable write |
| What if an image keeps failing? | Its payloads pin their segments. At most three hold payloads, and without room a write takes two steps | Copying them forward, in which the model found an ordering fault. Refusing all of the volume's writes, which would also refuse the discard that frees space |
| A large write over a pending payload | It is logged too | Waiting for the write-back: see the table |
| What may a replay overwrite? | A block whose checksum the log requires. Each payload has its blocks' previous checksums, and other content is saved in the quarantine | Everything. After a restore of the metadata, that destroys later writes |

Records of format 2 are a subset of the new ones, so its group log opens with no code of its own.

## Result

`bench/compare.sh` at 10,000 writes/s, three alternated runs of 8 s, commit 8e3b994. The machine was a VM with 8 AMD EPYC cores on a shared host, with one virtio disk. Latencies are in µs.

| Shared disk: p50, p99 (range) | `peak-4k` | `peak` |
|---|---|---|
| 2fc8806 | 547, 1,425 (1,369 to 3,047) | 792, 2,292 (2,017 to 2,464) |
| cb9df79 | 2,236, 4,874 (4,674 to 5,288) | 3,598, 23,400 (20,200 to 185,000) |
| Payloads | 721, 1,768 (1,677 to 1,955) | 1,362, 4,874 (3,832 to 5,968) |

| Private disks: p50, p99 (range) | `peak-4k` | `peak` |
|---|---|---|
| In sync | 584, 2,154 (785 to 2,200) | 1,092, 4,751 (4,358 to 4,968) |
| Degraded | 295, 1,076 (779 to 1,491) | 668, 2,331 (1,223 to 2,490) |

The p99 is 2.8 and 4.8 times shorter than before. **The target on the shared disk is missed: 1.24 and 2.1 times 2fc8806.** Two later runs, while the disk was slower, gave 2.3 times for both.
In those, one raw copy had a p99 of 1,234 and 3,539, 2fc8806 1,771 and 4,628, the prototype 4,862 and 4,929, and this design 3,993 and 10,600.

The target on private disks is met, at 0.5 times. But two nodes and the guests crowd 8 cores, which flatters the ratio.

A small write waits for three durable writes where 2fc8806 waited for one, and a large write for two such steps. Even with one file and a limit of 64 KiB, `peak` stayed at 3,108.
No single request was traced.

Saturated, on private disks, one run each against cb9df79: 99,000 against 104,000 writes/s of 4 KiB, in 241 against 117 MiB of memory, and 21,500 against 24,300 writes/s of 128 KiB.

## Each choice by itself

Commit 05f2dd4 has the switches, and 85d82cc removes them. Whole runs differed fourfold, so a throwaway patch changed one switch every 400 ms within a run. Each figure is the median p99 of 10 to 12 such
slots. Differences under 15% on the shared disk are noise, and so is most of the column for `peak-4k` on private disks.

| Before pacing | Shared, `peak-4k` | Shared, `peak` | Private, `peak-4k` | Private, `peak` |
|---|---|---|---|---|
| Three files, 32 KiB, two batches in flight | 1,857 | 4,180 | 1,313 | 1,207 |
| Two files | 1,702 | 3,010 | 1,532 | 902 |
| One file | 1,735 | 2,881 | 1,113 | 925 |
| A limit of 16 KiB | | 4,599 | | 1,035 |
| 64 KiB | | 4,854 | | 913 |
| 128 KiB | | 6,954 | | 1,035 |
| A large write waits for the payloads that it overlaps | | 6,693 | | 1,501 |
| One batch in flight | 1,987 | 4,664 | 1,136 | 893 |
| Four | 2,409 | 4,623 | 660 | 1,019 |
| A flush starts no write-back | 1,928 | 4,461 | 837 | 1,017 |
| The same, with a delay of 150 ms instead of 50 | 3,113 | | 892 | |
| 1 or 16 writes to the image in flight instead of 4 | 2,005 or 2,409 | | 1,015 or 1,146 | |
| A volume's own log files follow every 8 pages instead of each | 1,934 | | 1,138 | |
| A large write's end waits for the background commit | | 4,200 | | 960 |

- **Three files stay.** In three runs, two files cut the p99 of `peak` by 28, 7 and 15%, and that of `peak-4k` by 4 to 14%. That meets no target, and two damaged files could then lose acknowledged writes unnoticed.
- **Pacing** writes one block range at a time, with a pause of 100 µs, until something waits for the round. Without and with it, on the shared disk: 3,647 and 1,774; 2,013 and 2,175; 2,289 and 1,939;
  for `peak` 5,423 and 4,368. On private disks 509 and 416. The later pairs include a random delay, which keeps the volumes' rounds apart.
- Skipping the image's sync altogether, which is unsafe, gave 3,037 against 3,647, and 502 against 509. So the syncs are not the main cost.
- A flush starts a write-back, and a large write commits its end at once. Neither costs anything measurable, and both shorten the time for which the image or the log lags.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| The simulator | Writes that began just before a readmission were still only in the log when the record listed both nodes | No write has a payload from the end of the resync on |
| The simulator | A write that was only on its way to the log counted as possibly torn, so a restored block was accepted. So did a write that waited behind a payload | Such a write has a flag, until an entry says that it goes to the image |
| The simulator | That fix dropped the version of a failed write which the peer had applied, and the block was undecided | A mirrored write keeps it |
| The simulator | A peer was readmitted while a full disk kept a payload from the image, and a repair of that block then failed a read | A full disk delays the readmission. For a failing one, see [below](#readmission-beside-a-failing-disk) |
| Reading | A node without its superblock gets a new ID, and ignored its own payloads | It takes the payloads of any owner, under the same checks |
| A review | A deleted volume that returned numbered its payloads below its earlier release | It continues above that |
| The simulator's memory | One global pool of payloads kept finished runs alive | Each replica has its own |

One consequence stays. For up to about 0.1 s, the one copy of a small write is in the metadata directory. If all of that is lost or restored just after a crash, the image lacks those writes.

## Replay over a later write

The replay ran at the start, before the witness or the peer could show that the log was restored. It saved unexplained content and overwrote it. It reported nothing if one sector equalled a payload's,
and otherwise called the undone write repaired. It also overwrote three kinds of block without keeping anything: zeros after a later discard, a block without a previous checksum, and all of a run with one failed read.

A torn write-back and a later write of one sector leave the same bytes, and the previous version has only one checksum. So no test of the content can decide, and only evidence of a rollback can.

| Option | Result |
|---|---|
| Never overwrite unexplained content | Rejected. An ordinary power loss that tears a write-back would lose an acknowledged write |
| Log a checksum of each previous sector | Not built. It would prove a tear, but needs a read and a commit before each write-back, and a new format |
| Replay nothing after a rollback | Rejected. After a restore of the whole disk, the payloads are newer than the image |
| Wait with a conflict until the node may serve or is found to be rolled back | **Chosen.** Reads already see payloads, so the wait delays no guest. The version that loses is kept and reported |

The price is that a torn write-back is now reported as `unverified`, although its block is right. The campaign, the matrix and the oracle permit that for blocks that a fault has changed.
`checksum-mismatch` would have counted as repaired, which is false after a restore that nothing shows (inherent limit 4).

Two cases still replace a later write. One is that limit, and `volume complete` after a reboot, which cannot ask the witness: both keep and report. The other is a later write that returns a block
to exactly the version before the payload, as a discard does after the first write to a hole. That equals a write-back that has not happened, and the node is refused as rolled back anyway.

A diverged node keeps its conflicts in the log, since its state no longer says whether it was also rolled back. The new test of `volume complete` found that the command crashed at any report, for lack of a front end.

The oracle's excuse for the replay of a restored log is gone, and its excuse for payloads no longer applies to a node that has lost metadata. The random faults rarely take a backup while a payload is pending,
so `restored_payloads_test.go` scripts each kind of evidence with each kind of later write.

## Readmission beside a failing disk

The design records a readmission only after the image has synced the payloads. Taken literally, a sole node whose image fails every write keeps its role for good, since only a listed peer can take over.
The first compromise readmitted the peer after eight failed write-backs, and then served in sync with an incomplete image.

What the rule protects is that an in-sync node's image holds every flushed write. So that is now the rule: only a sole authority may serve while its write-back fails. It makes one attempt, readmits the peer,
and gives up its disk in the turn in which it learns of that, before any request goes on. Any other node whose write-back fails is not readmitted. No write depends on the timing: the peer has synced
all of them, and the log keeps the payloads until the image has. A later write to their blocks waits for their release, so no replay can undo it.

| Rejected | Why |
|---|---|
| Attempts until the disk's timeout | It only postpones the same state |
| One swap from this node alone to the peer alone | The record would never list both, but membership and its model would need a new transition |

One transient error at that moment now moves the role, as one failed write does in sync. The model in `spec/payload` has only the readmission after a successful write-back.
