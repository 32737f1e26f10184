# Recovery with two accepted cases

## The problem

Commit cb9df79 let content stand anywhere in a marked region, even on one node's word. Three scripts showed what follows:

| History | Result in cb9df79 |
|---|---|
| A flushed block is damaged on A, both nodes lose power, and B returns empty or A is promoted | The damage was served, and overwrote B's intact copy at the rejoin |
| Both lose power, one copy has a flipped bit, and the other is unreadable for 15 s | After 10 s the damage overwrote the intact copy |
| Both lose power after 13 s of `peak` on 4 TB | 3,997 GiB had to be compared before the pair could lose a node |

Each earlier failure had added a clause to `Decide`: 35 inputs and 44 rules, of which 33 could be removed without failing a random test.

## What replaced it

- **Two accepted cases,** both reported as `unverified`. Everything else without a good copy fails its reads.
- **Three outcomes** instead of seven and a flag. Three observations made the others unnecessary:
  - `Dropped` existed because the running table takes a write's checksum before its sync. A failed sync now writes `Unknown` into the table, which is the truth, and the version is as uncertain as after a power loss.
  - `RepairInterrupted` and `RepairLost` kept an interrupted repair from excusing damage. A repair writes the required content, so "a torn write has another checksum than the required one" covers both.
  - `Skipped` only narrowed the torn case by the writes whose payload never arrived.
- **Four sets** instead of seven. `Outdated` and `Restored` are a state of the volume that applies to its `Unresolved` blocks, and `Unverified` is gone with the probes.
- **Reports guess no cause.** `old-disk` and `unclean-restart` are gone, and with them `cause.go`.
- **No made-up checksums.** A rejected block used to get a checksum that no copy matches. It now gets the required one or `Unknown`, and a read without a checksum always goes through `Decide`.
- **Marked regions and unreadable blocks share one background set** (`Volume.deferred`), so neither keeps the pair from being in sync.

## Options that lost

| Option | Why not |
|---|---|
| Three sets, without `Accepted` | After a sole node has served a torn write, its table matches, so the peer's intact old copy would be overwritten without being kept. Using `Rejected` for that made a second tear of the same block unreadable |
| A resync that never finishes while a listed copy is unreadable | One bad sector would keep the pair degraded for good |
| Rejecting an unreadable block on both nodes after 10 s, as before | That drops its records, so a copy of a later write is not recognized once it can be read |
| `promote --force` lets the content of a rolled-back node stand, as before | It serves damage. Keeping the old checksums alone is wrong too, because the peer's older bytes would then replace a newer image. Such a block is now rejected on both nodes, for `repair --accept-loss` |
| Taking checksums into the table only at their sync | It would keep the flushed version's checksum after a failed sync, but every read would have to search the unsynced records |
| Logging the union of the marks as entries | Up to 15,360 entries for one volume. A state file is stored instead, and only after a power loss |

## What the model and the tests corrected

My first version reported an excluded copy that replaced an uncertain write as `unverified`, and let it win. The model showed that one transient read error then destroys the only copy of an
acknowledged write. Such a copy is now not good at all. It also found that a restored image could undo a flushed write whose sync only one log recorded, and that a resyncing peer's marks let damage to a degraded write stand.
The random test of invariants then found that the refused copy matched the checksum that was meant to fail its reads.

The damage matrix then exchanged the content of two images in place during a rack outage. For the few unlisted writes, "the primary's copy stands" served the other volume's data and overwrote the real write.
The design requires each node's own image, and nothing enforced that without the probes. Calling an image restored by a sample would fail reads after an ordinary outage, when one hot block is all that the sample holds.
So the sample only chooses between two copies that may both stand, where a wrong choice is harmless. It is read once, before any repair, and stored with the marks.

## Size, from cb9df79 to fce15e5

Lines are those of `wc -l`, without tests; the oracle is `test/simulation/oracle*` without its self-test. Rules are the lines that start with `if` or `case`.
The inputs of `Decide` are the fields of `Block`, with those of `Evidence` counted for each side. The oracle's are the fields of its structs.

| | Inputs | Rules | Boolean operators | Fault points | Lines |
|---|---|---|---|---|---|
| `recovery` | 35 to 26 | 75 to 47 | 202 to 98 | 44 to 8 | 774 to 507 |
| The oracle | 61 to 56 | 98 to 83 | **171 to 231** | | 1,185 to 1,067 |

So the oracle was shorter, but its conditions were longer. Later sweeps undid that:

| At e79b907, against cb9df79 | Rules | Lines |
|---|---|---|
| `recovery` | 75 to 54 | 774 to 563 |
| The oracle | **98 to 110** | **1,185 to 1,319** |

**An attempt to shrink the oracle failed.** A throwaway build switched off 81 of its excuses, and at each failure switched on only those that the seed needed.
It ran every test of the package once, and `TestRandomFaults` with six storage faults on five cores.

| Minutes | 8 | 15 | 34 | 49 |
|---|---|---|---|---|
| Excuses that no seed had needed | 37 | 31 | 29 | 26 |

Half a core-hour with four storage faults needed one more. The count had not converged, so the other 25 are more likely rare than dead, and none was removed.
The largest are interrupted writes of a checksum file, a sync that a crash has interrupted, and coarse reports. A million seeds of that build would tell.

## The first million seeds

`TestRandomFaults` ran at about 17 seeds a second on each core.

| Code | Seeds | Failed |
|---|---|---|
| Before most of the fixes below | About 590,000 | 41 |
| The same, with `-min-storage-faults 3` | 76,800 | At least 14 |
| Halfway, with `-min-storage-faults 3` | 320,000 | At least 22 |
| fce15e5 | 1,000,048 fresh ones | 19 |

The sweeps found these faults of the product, which are fixed. About as many failures were errors of the oracle.

- After an outage, one transient read error let an older copy overwrite a write that its node had synced. The oracle had been loosened to excuse that.
- A second restore within one boot passed for a power loss, although the run directory held the tail of a later log.
- The run directory exposed no restore until a boot had stored its superblock. A backup accepted its own exclusion of the peer, which it had never proposed.
- A rolled-back catalog replaced a lost one, and a volume vanished from the list.
- An empty or rolled-back node's equal bytes confirmed what an interrupted write had left. A block that one node had rejected could stand as an unlisted write.
- Reads failed beside a good copy: after a later connection's checkpoint, a replaced image, or one failed fetch.
- A replay did not report unexplained bytes, and a mark hid a dropped write.
- The peer was readmitted after one failed write-back.
- Recovering 2,000 unsynced writes to one block took a turn of over 100 ms.

One fix was wrong at first. It suppressed a replay's false report by storing no previous checksum, which also skipped the quarantine. The review found that.

## The second million

The 19 seeds were diagnosed, the excuses that the third review had rejected were removed, and the sweeps were repeated. Three storage faults in each run find a failure several times as often as the default mix.

| Code | Seeds | Failed | Most of them |
|---|---|---|---|
| fce15e5 with the stricter oracle | 6,000 with three storage faults | 20 | A restore of both nodes that only one of them noticed |
| The first fixes | 204,800 with three | About 150 | The first attempt to expose that restore: see below |
| A certain rule in its place | 192,000 with three | 35 | A forgotten exclusion that only a volume's log exposed |
| b5d5785 | 208,000 with three | 26 | A damaged log that looks like a restore |
| 83a5ccf, with images on a medium of their own | 360,000 with three | About 60 | A status that hid the refusal of an image |
| 8036f2e | 1,000,000 fresh ones | 11 | No common cause |

These faults of the product lost data or served old data. Nearly all need a restore, and most a witness that has lost data too.

| Fault | Fix |
|---|---|
| Both nodes were restored. One noticed, and took the other's older data | The run directory and the state file keep what the peer is known to have synced. The hello carries that, so it is known before the pair confirms a record |
| A node without metadata overwrote its image as if that were blank | An image with data counts as restored, so its bytes are kept and reported |
| A superblock from before the node served alone passed, although the volume's log had those writes | The log records that |
| A restore without a reboot passed if the checkpoint and the term were equal | The run directory bounds the superblock's revision |
| A backup from before an exclusion passed for current just after the readmission | The readmission publishes both checkpoints first |
| A publication that the witness committed 17 s late lowered its numbers | It is a compare-and-swap that never lowers one |
| Beside a rolled-back but listed peer, the primary's older copy won as if it had served alone | Only the record decides that |
| Two equal copies confirmed each other after a failed sync had erased the checksum | Not under an interrupted write |
| Read errors of the checksum files rejected intact blocks for good | They give no verdict. The simulator's cache had been too large to ever read a page |
| One failed fetch let a repair overwrite unexplained bytes without keeping them | The repair waits for them |
| A volume that was under a second old lost its metadata, and counted as never created | Only with an image that has no data |

**A wrong guess:** the position of the latest recorded write seemed the complete evidence against a restored peer, since it also covers FUA writes. But a peer that has merely lost power lacks that position too.
It was then marked as rolled back, the pair needed an operator, and the promotion rejected good blocks. Only what the peer is known to have *synced* is evidence, so a FUA write now gets a notice, as a flush does.

**A wait that stays:** a stale first log file that lacks the last flush equals a restore, byte for byte. If the witness has restarted too, the pair waits for an operator. Nothing is lost.

**A second wrong guess:** a file-by-file restore of a whole data directory was refused, because each image is a new file. Allowing files that fit in the quarantine would have passed the tests, and failed at full size.
Such images are now exempt if the superblock is a copy too.

## Further millions

| Code | First seed | Failed, of a million |
|---|---|---|
| 5caafcf | 170,000,000 | 2 of the 985,500 that were read |
| d80c3c5 | 171,000,000 | 5 of the 959,250 that ran |
| 525b447 | 172,000,000 | 1 |
| Changes to the data path, and a stricter oracle | The same | 4 |
| 542540c | The same | 0 |

Each change of timing gives a seed another history. So a further million may well find more, at about this rate. These seeds, those left from 8036f2e and variants of their histories showed:

| Fault | Fix |
|---|---|
| Old data was served after a sole node was restored and the witness emptied, if a start without data, a second restore or a lost state file had erased the evidence | Lost evidence counts as a possible restore until this boot has seen a confirmed record |
| A start without data replaced the tail, which was the only evidence of a restore | A new log starts above the tail that it replaces |
| After a run on a backup, that run's tail hid the entries of the current files | A tail that contradicts them is a gap |
| With both first log files damaged after an outage, an empty or restored peer overwrote a flushed block | Their loss is a gap, and the superblock bounds what they hold. An empty disk's zeros are no good copy in a marked region |
| The peer's checkpoint made a sole node's failed write the required version, after a guest had read the older one | A checkpoint commits that failure first |
| Reads failed beside a good copy: an uncertain write that its node had kept, a checksum that only the excluded peer had, or a write-back that had reached one file | Each is used or repaired |
| A rolled-back block was repaired without a report if the survivor had it marked as dirty | It is reported if its own node has the write's checksum |

**What stays under limit 4:** both first log files can lose their last commit without a trace, until the next superblock. Beside a restored peer, that looks like a power loss before that flush.

**A wait that stays:** a superblock mirror from before a restore can outrank the current file. Beside an empty peer, the pair then needs an operator (one seed with six storage faults).

Three of the new scenario tests passed at first without their fix, because other evidence exposed the restore. One fix, for the empty disk, failed reads in one seed of 3,000 until it was narrowed.

## The checks on real processes

Each machine had 8 vCPUs on a shared host, and ran 22 pairs.

| Check | 8acbec8 | 542540c |
|---|---|---|
| The matrix, 4,830 cells | 3 exceeded a limit for thousands of failing reads together. It now applies to each read | All pass |
| 2,016 restores of an image | 1 true `no-good-copy` report that the checker did not expect, after an unplanned exclusion | **1 switchover failed,** because the peer did not answer for 500 ms |
| All kinds of fault | 3,024 pass | 1,536 pass. **4 were not in sync and checked within 60 s** |

Those four were on one machine in the same seconds, in which a handshake or a swap took up to 1 s. Their resyncs made progress, but lost the connection to `peer_timeout`, and then started again with 89 to 100% of their bytes.
So the machine was probably starved, though its steal time was not recorded. The same two seeds pass on 32 cores. **Not fixed:** a resync should keep its progress across such interruptions.
Whether the more exact `peer_timeout` of 72be39b or the pacing of ebaaa5e contributes was not tested. No run returned wrong data or lost a write.
