# Review of the checkers

## Problem

The simulator's oracle, the damage matrix and the campaign were written and then loosened by those whose code they check, mostly to
make a failing seed pass. An excuse that is too wide hides a loss as well as no test does. This is a review by a reader who wrote none of them.

The required oracle: if an intact copy of the required version exists, it is served and survives; otherwise the read fails; wrong bytes never
come back; every unexplained difference is reported. An excuse must follow from one of these rules of the design:

| Rule | Says |
|---|---|
| R2 | Only when both tails are gone can a block hold a write that no log lists. An unconfirmed sync may have failed |
| R3 | The listed replicas give the required checksum. With no good copy, the content stands in an unresolved region or under a write in flight. A logged or missed write explains a difference |
| R4 | Lost tails explain one `unclean-restart` event |
| Limits | A degraded write has one copy. An unflushed write can be lost when neither node keeps it |

## Method

Reading alone cannot tell a needed excuse from a habit. So each candidate got a switch, all were switched off together, and each failing seed was replayed with
one switch restored at a time. `TestRandomFaults` reaches most excuses once in thousands of seeds, so `TestOutageWithDamageToRecentWrites` was added: it always ends both
processes amid writes, and then damages a log and recently written blocks. The tightened oracle ran 25,000 seeds of the first and 31,000 of the second before it landed.

## The simulator: lost data, wrong bytes and failed reads

| Excuse | Verdict |
|---|---|
| Any damage to a peer's log makes a block ambiguous or unreadable | **Deleted.** The other node's own record proves the peer's copy. No seed needed it |
| Damage to a log's first file counts as a power loss | **Narrowed** to a node that has also lost its tail, which has all that the mirror lacks |
| A failed sync makes the flushed writes of the last 3 s look unflushed | **Deleted.** The tail survives it |
| A failed sync of a metadata file counts as a loss of data | **Deleted** |
| Any block may hold an unlogged write once both nodes have lost their caches | **Narrowed** to lost tails (R2). Narrowing it to the regions written lately failed in 3 of 12,000 seeds, in which both images were restored or damaged: a burst of writes also marks regions that it does not touch |
| Only the destroyed or the newest version counts as an intact copy | **Narrowed.** A flushed older version on a listed node counts too, if that node's tail proves that no later write was acknowledged. Without that condition, 13 of 6,000 seeds failed, rightly |
| A sole node that is rolled back and reboots may lose the writes of its last 15 s | **Narrowed** to 11 s, to backups that are younger than that, and to the writes that the backup lacks. What remains is beyond the design's three limits, and is in the manual |
| The same for any damage to both files of a pair | **Deleted.** That exposed a fault of the product: see below |
| Zeros on a forcibly promoted node may be unreadable | **Deleted** |
| Changes of the catalog may be lost whenever an operator might be needed | **Narrowed** to an actual forced promotion |
| An unreadable block of a sole node that lost power may stay unreadable | **Narrowed:** not if the peer holds the last write that was submitted. Otherwise R3 |
| A block with no intact copy may be unreadable until it is overwritten and flushed | Kept: it is the required oracle |
| Damage under a write in flight, a failed write or a takeover is adopted if no listed node has a known version | Kept: R3 |
| The same while the peer is excluded or has lost its metadata, although it has a copy | Kept: R3, "without a peer, the content stands" |
| The same after a crash during a sync, or for the last acknowledged writes of a sole node | **Deleted,** once the product could tell these from damage |
| A write that was flushed less than 3 s before a power loss looks unflushed | Kept: R3, since the entry of its sync is in the tail. 1.5 s failed once in 10,000 seeds, so the manual's "about a second" was wrong |
| A restored image does not prove a flushed version | Kept: R3, as no record names it |
| An excluded process may still overwrite its copy | Kept: a degraded write has one copy |
| After a power loss, interrupted writes beside several damaged blocks may be unreadable | Kept: 8 of 6,000 seeds need it. It follows from the check for rollbacks, not from R2 to R4. The alternative is to serve a restored image |
| An unflushed write that both nodes lost | Kept: a limit |
| Blocks that a forcibly promoted node lacks | Kept: the operator's word. The blocks that it holds stay checked |

## The simulator: reports

| Excuse | Verdict |
|---|---|
| A block needs no report if its last write ever met a fault or overlapped another | **Narrowed:** not once the pair has been in sync for 3 s after it |
| A second damage cancels the report of the first | **Narrowed** to one that restores valid content |
| Any damaged block may be reported as `no-good-copy` | **Narrowed** to lost blocks and degraded pairs |
| Adopted content needs no report whenever an operator might be needed | **Narrowed** to an actual forced promotion |
| `old-disk` or `checksum-mismatch` for recent blocks after damage to a log | **Narrowed** to a lost tail, as above |
| No report for a node that has lost its metadata, a repeated write, an undone misdirected write, or equal damage on both nodes | Kept: no difference is left, or nothing tells it from a missed write |
| `unclean-restart` after lost tails; `checksum-mismatch` after a failed sync | Kept: R4 and R2 |
| `old-disk` for several damaged blocks or restored metadata; `size-mismatch` for a short image; `unverifiable` and `read-error` after a disk error; coarse ranges | Kept. Each needs a fault on that node, and only names a cause |

## The matrix and the campaign

| Excuse | Verdict |
|---|---|
| A damaged image needs no report | **Deleted.** Every wrong block needs one, except those of the last flush after a power loss (R3) |
| Blocks that the peer has only missed may be reported | **Deleted**, unless an image, a log or both files of a pair are damaged |
| Reads of a survivor may fail before the resync | **Narrowed** to its damaged blocks, with the same exceptions for images and pairs of files |
| A cell ends unchecked where an operator is needed | Kept, since it still requires every good copy. `combined_test.go` follows the runbook |
| A wait of 4 s before both files of a survivor's log go back | **Deleted,** once the group log had closed the loss that it kept out of the test |
| `unclean-restart` on any block after a power loss | **Narrowed** to the blocks that differed then |
| A wait of 1 s between a failed sync and the kill of both nodes | **Deleted:** R2 covers that window |
| A backup is at least 2.5 s old | **Deleted** |
| Reports of blocks that a failed sync dropped, and of zeroed blocks after a restore with a power loss | Kept: R2 |
| No writes after a reboot without the witness; a wait until a new witness is confirmed | Kept: both are the stated price of the membership rules |

## Later changes by others

| Change | Verdict |
|---|---|
| An operator may act if a node has lost its metadata and the witness has no confirmed record | Accepted: nothing shows whether that node served alone. The promoted node's blocks stay checked |
| The operator promotes again if the catalog has gained a volume | Accepted: it loses nothing, but is a rough edge |
| A late rejoin after the primary has lost its store counts as a lost cache | Accepted: an unflushed write that neither node keeps |
| Damage is read again after a power loss; a restored catalog may cause `size-mismatch` | Accepted: they correct the ground truth |
| After both nodes lose power, a write that both have lost may be reported | Accepted, although the copies are equal: it may have been flushed |
| Tests of a restart get a long `takeover_timeout`; a test samples until every guest has progressed | Accepted: no limit changed |
| Several damaged blocks excuse unreadable interrupted writes until the pair is in sync | Accepted: the node cannot know that its repair is durable |
| A peer that has lost its tail and its log's first file, and lacks the last flushed write, proves nothing | Accepted: R3. It is the deleted excuse, with the conditions that it lacked |
| A rollback within the witness's window may lose a change of the catalog; zeros of a rejected block after a forced promotion; a write that both full disks refused; a restore that undoes damage | Accepted |
| Damage to all three files of the group log counts as a rollback | Accepted, once it no longer covered zeroed or missing files |
| A paused peer may apply a write late; a power loss may expose repaired damage again; a write is settled 3 s after its flush | Accepted: they correct the ground truth |

The generator still never lets a sole node lose its metadata together with the witness, or both nodes theirs. `docs/guarantees.md` lists what a block-level snapshot can lose there.

## New cases on real processes

The promises are the 13 of `docs/guarantees.md`, which include the five of the brief. Each case below is of the kind of a known fault, and no test had it.
Those with a star are now in `test/recovery/combined_test.go`.

| Promises | Case | Result |
|---|---|---|
| 5, 7, 13 | A survivor and its excluded peer have different damaged blocks, and one in common * | Repaired in both directions. The common one fails, and is not overwritten |
| 5, 12 | Both images are restored; a survivor's image is replaced by its peer's * | Exactly the newer blocks fail |
| 1, 8 | A degraded discard, then a power loss * | Zeros, and no report |
| 11, 12 | An empty node catches up while a full survivor crashes twice * | Identical copies |
| 2, 7 | The primary drops writes, and both nodes lose power * | Repaired and reported |
| 12 | A stale catalog lists the earlier volume of a name * | The later volume stays |
| 12 | A survivor starts once from a backup; it loses its logs and is promoted * | It waits, and the runbook loses no write |
| 12 | Both nodes are restored, with and without a reboot | Neither serves |
| 1, 12 | A survivor's metadata is restored, and the witness is emptied | The peer undid flushed writes. Since the node waits for a confirmed record, neither serves |
| 4 | A copy takes over from a paused survivor, which resumes and restarts | The original writes nothing |
| 7 | A forced promotion of a node that lacks a volume and a resize | Both are reported, and the image is kept |
| 6 | NBD discards, zeroing and a deletion while a VM is attached | Refused |
| 13 | Adoption through a link, or of a file that QEMU has open on the secondary; QEMU writes to a live image | Refused |

Failing reads (three of the known faults) got no new case on real processes.

## What it found

After both nodes lost power, damage on a node without a superblock was repaired without a report. That was a regression, which the sampled matrix missed.

After both nodes lost power, equal copies of a write that no log listed were reported as `unclean-restart`. The campaign had accepted that report on any block.

If a sole node lost power and both files of a log were truncated, the log passed for an older one, and the excluded peer undid acknowledged writes.
The oracle had taken that for a rollback. It showed in 1 of 10,000 random seeds and 5 of 600 aimed ones, and in none of 1,500 with the group log.

## The long checks

All ran at once on 22 shared cores.

| Check | Commit | Result |
|---|---|---|
| Campaign, seed 163101 | ea8bf75 | 1,040 faults, no violation |
| Upgrade from 2fc8806 | ea8bf75 | All four states passed |
| Scripts of the known faults | ea8bf75 | All 200 variants passed |
| Full matrix, seed 1631 | ea8bf75 | 4,220 cells served everything, 480 failed only lost blocks, 123 needed an operator, and **7 failed** |
| The 210 cells that damage both checksum files | 7e06529 | All passed |
| Campaign, seed 165701 | 7e06529 | 207 faults, no violation |

In six of the seven, damage to a block of the last flush was repaired without a report: without a checksum, any content counted as expected, even against a record.
The seventh was a race in the test, which took the true report of a failed range for a false one. Both are fixed. The other cells were not repeated.

## Second review: two accepted cases, unchecked images and the payload log

A reader who wrote none of it read every change to the oracle, `test/history`, the campaign, the matrix, `test/format`, `test/volumes` and the tests of `replica` and `recovery`
since cb9df79. From here on R1 to R5 are the new rules: background commit, payload log, two accepted cases, no destroyed evidence, unchecked images.

### Changed expectations

| Change | Verdict |
|---|---|
| The simulator excused every zeroing of a sole node as a payload, at its acknowledgement and at a flush | **Too wide, narrowed** to a zeroing with a partial block. With the sync of a zeroing removed, 18 of 400 seeds failed before and 160 after |
| After one outage, the oracle let any later double damage be accepted | Too wide. Its author ended that at the next checked state while this review ran |
| The upgrade test lost its comparison of the image | **Restored.** It expects "unproven", since a format 1 image has blocks without a checksum and no sample proves an image any more |
| `test/format` no longer ran `verify run` | **Restored,** after the background repair. It must add no report |
| `test/format` accepts 4 or 5 copied blocks | Follows from R5: a sole node may find the damaged block before the resync. The exact reports and contents are still required |
| The forced-promotion test waits for the write-back before the power loss | It reads the raw image, so it must. **A new test** has the write only in the log |
| Six probe tests, and the merge that finds several old blocks | Gone with the probes. Tests of the full check replace them, and cover every block |
| An unreadable block makes the image unchecked, instead of marking one block | Stricter |
| The stale log case also restores the group log | Follows from R1: the group log alone would repair the log, which another test requires |
| A thick volume fits at 51 MiB instead of 52 | The reserved metadata takes the difference: 52 MiB is refused. The three refusals are unchanged |
| A node with a blank image may exclude its peer, and fails its reads | Follows from R5 and limit 5 |
| A survivor's power loss may cause `unverified` | Needed: without it 2 of 150 seeds fail. R3 accepts a torn write |
| Restored images must be right once checked, instead of once in sync | Follows from R5 |
| After an outage, the campaign allows `unverified` on any unflushed block, and `no-good-copy` there if a node is then lost | Follows from R3 and limit 5 |
| The outage test at peak allows `unverified` on any written block | Weaker than before. It does not know the flushes; the campaign and the oracle do |
| The matrix lets an unlisted write fail its reads if the peer has also lost its image or metadata | Follows from R3. Wrong bytes still fail the cell |
| The matrix needs no report for damage under a survivor's last small writes | Follows from R2 while the payload is pending: it looks like a torn write-back, and its bytes are kept. The excuse also covers payloads that were released |
| A flushed write that both disks undo within 10 ms of a power loss is no longer reported | Weaker than before, and limit 4: the result equals a power loss during the flush |
| After a restore, the campaign allows a mismatch on the blocks that were unflushed at the stop | Wider than the writes in flight that it is meant for. It excuses only a report, and no content |
| Some tables of `test/recovery` run on one node instead of both, without `-full` | Fewer cases in CI, with the same expectations |
| A block that has lost both copies may also be reported as `undecided`; an unlisted write may stay unreadable once the peer is excluded | Follows from R3 and limit 5. Every read is still held against the history |
| After an outage, a copy whose read has just failed keeps no unflushed write | **It excused a real loss, and 4148573 reverted it.** One node had synced an acknowledged write, and one transient read error let the peer's older copy overwrite it. Limit 2 requires that neither node keeps the write |

The last row (7d0b529) was the only excuse of lost data that this review found outside the five inherent limits. The third review confirmed the product's fix:
`TestOlderCopyNeverReplacesUnreadableCopyOfSyncedWrite` fails without it. An unreadable copy that its node had *not* synced may still be replaced, since the flushed version is then good (R3, R4).

### Planted faults

Each ran in 400 seeds of `TestRandomFaults` on 4a49141, where none fails without a fault.

| Fault | Failed seeds | Also |
|---|---|---|
| No replay of payloads | 32 | The campaign, within 24 power losses of a survivor; 6 of 69 cells of the matrix |
| Payload released before the image's sync | 77 | The campaign |
| Group commit without a sync | 188 | The campaign |
| Reads ignore payloads | 156 | |
| Write in place under a payload | 119 | |
| Large sole write without a sync | 42 | |
| Release that is not durable | 3 | |
| No background commit | 9 | |
| Any content is accepted | 21 | |
| A read error is a verdict | 3 | |
| Unexplained bytes are not kept | 23 | |
| Repair without a report | 71 | |

So all three checkers judge a crashed survivor after its replay. Five further faults failed none of the 400 seeds: the replay of an outdated payload, a replay that keeps no unexplained bytes,
a release after a failed sync, a segment that is reused with its payloads, and the acceptance of a rejected block. In 5,000 seeds of two random tests, the first added two failures, and the second, third and fifth none.
So unit tests are what guards those rules.

### What reading the code found

| Finding | Result |
|---|---|
| A commit that waited for over 5 s behind a stalled background batch went only to the first group file, so one damaged file lost an acknowledged write | Reproduced and fixed |
| A worker with an old clock reading could sleep without an alarm, after which no timer fired | Reproduced and fixed |
| Logged payloads counted as evidence that a replaced image held the newest writes | Fixed, with a test |
| A volume that leaves the catalog and returns numbers its payloads from 1 again, below a release record that the files still hold, so a start dropped them | Reproduced and fixed |

## Third review: the corrections after wide sweeps

A reader who wrote none of it read the changes to the tests, the oracle, the matrix and the membership model from 19e5f6b to d00baf3, and those to recovery, membership and replication.
Five excuses were switched off one at a time on 35d825e, and the seeds that then failed were traced. A seed with a star needs `-min-storage-faults 3`.

### Changed expectations

| Change | Verdict |
|---|---|
| Metadata that is restored to before a volume existed requires no quarantine | **Rejected.** In seeds 6840655 and 4000331*, a node logs that it is outdated, and then overwrites the last copy of a flushed write without keeping it. R4 forbids that |
| A start on an empty data directory counts as a reboot for limit 4 | Right for that node, but **seed 4000827* is beyond limit 4:** the peer's run directory had later state, and old data was served without an operator. An older excuse requires only one of two restores to be unnoticed |
| The model's configuration `CLONE ONE_WITNESS_WIPE` was added, and removed again | **Rejected.** It violates `has_one_writer` with every rule, as it does on 19e5f6b, so the counterexample of `NO_LATEST_RENEWAL` proves nothing. In the trail, the clone and then the original confirm through the peer |
| The replay of a restored log may overwrite the last copy, if the quarantine has it | **Too wide.** R4 also requires a report, and the oracle does not. Seed 11177764 conforms: the bytes are kept and reported, and reads fail. But its report calls the undone write repaired |
| The matrix lets a replay overwrite a block of an exchanged image, if the quarantine has it | Accepted: R2 and R4. The image's identity is unchanged, and the payload is a good copy |
| A forced promotion gives up an unsettled write on a damaged copy, or one whose record is lost | Accepted: the operator's word. Wider than seed 3990612* needs, in which the block is reported as `unverified`, since the oracle requires no such report after a promotion |
| A write may be torn if all listed nodes lost their metadata before it settled, or if the process ended during its sync | Accepted: R3, second row |
| After an outage, the copy of a node that was excluded since may stand. A late rejoin counts as an outage | Accepted: limit 3, with `unverified`. R3 names the primary's copy, but the product prefers the image that lacks fewer writes |
| A readmitted node may lack a write whose source was unreadable | Accepted: R3, first row. Reads and the final comparison stay checked. Its three seeds no longer need the excuse for the image |
| After an outage, the read of an interrupted write may fail while the listed peer is away | Accepted: a marked block is decided on both nodes first |
| A restored node's missing write needs a report only if the peer knew of its sync | Accepted: the peer's record explains the difference |
| `checksum-mismatch` on the open writes of a node that lost its metadata or an image; `unverified` after a source loses power; `no-good-copy` on an extra volume after a promotion or limit 4 | Accepted: each allows a report, and no content |
| A misdirected write onto a damaged block needs no quarantine | Accepted, although it is not limited to the duration of a repair |
| The operator waits for late commits of the witness, and may act if one node lost an image and the other its metadata | Accepted: the guests' requests stay checked |
| A sole node with a lapsed lease needs its peer at a restored witness | Stricter: it trades availability for one writer |
| `can_fail_over` ends at the second bad block | Accepted: R5 allows a takeover, and the image is still unchecked |
| The tests of a checkpoint and of a failed sync are rewritten, and two fault points name other tests | Accepted: all four fault points are caught. `bound-degraded-log-by-first-file` went with its branch |
| Reads overtake only 24 of 128 pending writes; the format generator restarts a node; `status --check` follows the image check; the replay test compares the encoded state | Accepted: the expectations are the same |

### What reading the code and the manual found

| Finding | State |
|---|---|
| With bc91ab2, a payload that overlapped an interrupted write stored no previous checksum for any of its blocks. After a restore of the metadata, its replay destroyed a later acknowledged write, without quarantine or report | Reproduced. The bytes are now kept, but still not reported |
| A replay reports nothing if one sector of the replaced content equals a payload's, as after any partial write. The bytes are kept | Reproduced. Open |
| Two writers need no `promote --force`: a clone takes over and gets in sync, the witness returns to any moment between the original's last renewal and that takeover, and the original confirms its record. The manual assumes this away, but it is not limit 4, since two machines have later state | Reproduced on the membership machine. Open, as in cb9df79 |
| The manual assumes that two disks with one WWID have been seen at once. Otherwise the unrelated one passes for the image, and is overwritten | Read only. Open |
| A peer is readmitted although the write-back of payloads keeps failing, contrary to R2 | Read only. Deliberate: the log keeps the payloads, and the peer has their data |

`docs/guarantees.md` states the five inherent limits in plain sentences. Its assumptions about clones and about WWIDs are two further ways to lose data.

## Fourth review: restores of both nodes, clones and equal disks

A reader who wrote none of it read the changes to the tests, the oracle, the matrix, the campaign and the membership model from d00baf3 to 9988aee, and those to the product from 1f42cd0.
The third review's rejected excuses are gone: `ranEmptyAt`, `isReplayingOldLog`, and `isEmpty` as a reason to keep no bytes. `CLONE ONE_WITNESS_WIPE` is checked again, with no exception to `has_one_writer`.

### Changed expectations

| Change | Verdict |
|---|---|
| `leavesNoLaterState` | **Rejected, and narrowed.** It ignored the peer's disk, took an empty node for a restored one, and gave up all writes since the older of two backups. The narrower rule failed 3 of 8,000 seeds, and 1 of 2,000 of the new `TestRandomRestoresOfBothNodes`. e33ef72 and b5d5785 fixed the product. The rule still ignores a later record on the peer, and syncs that no guest's flush has caused |
| `TestSourceLosesPowerWhileResyncing` allows `unverified` anywhere | **Narrowed** to the blocks that the disk has torn |
| An operator may act after a power loss, any damage to a log and a restart of the witness | **Narrowed** in the directed test: not if the group log had every record. The wait loses nothing, and such a log equals a restored one that is also damaged |
| Damage to both twins of a file keeps the time of an earlier restore | **Too wide.** The damage reopens every write, so limit 4 then also gives up those before the backup. Read only |
| An empty node counts as having its own image and log after any power loss | **Too wide** for a node that has never run. It allows only `unverified` content after an outage. Read only |
| Rule 9: without checksums, reads may fail, and equal copies stand | Accepted: R3. It counts every unsynced write of a page as torn |
| A restore of one node undoes the flushes that its rebooted peer does not know | Accepted: limits 2 and 4. A write is given up only if neither node keeps it |
| A write-back may put an older payload over a valid image | Accepted, and needed in 4 of 5,000 seeds: the log has the later one |
| A sole node's lost payload counts as damage; `accept-image` gives up an image's bytes | Accepted: limit 1, and the operator's word. The oracle requires a cause for each refusal |
| A torn write-back is reported as `unverified`, or as a mismatch after a rollback | Accepted: each allows a report, and no content. The matrix now requires that report |
| Leftover bytes on a node without metadata are reported and kept | Stricter: R4 |
| `TestCheckpointWaitsForWriteInFlight` allows `unverified` | Accepted: both copies may be torn. Its fault point is still caught |
| A test restarts the sole node before it damages a degraded write (3b7c987) | Accepted: the payload would otherwise repair the damage |
| A sole node with a lapsed lease needs its peer after any restart of the witness | Accepted: it trades availability for one writer |
| The model excuses all lost writes after a clone and a loss of the witness, except those of a pair in sync after that loss | Accepted. Tracking the earlier ones too gives a stale clone, which the product exposes by rules that the model lacks |

### Findings

| Finding | State |
|---|---|
| A node that was restored without a reboot discarded its metadata, and with it the checkpoint that exposed its peer's older backup. Flushed writes were overwritten | Reproduced and fixed |
| No simulated image changed its medium, so no seed confirmed an image after a reboot | Three disks in ten now do |
| A clone of an image, or a disk with its WWID, passes if it equals the sample, and is then overwritten. So is any `volumes/NAME.img` beside a `metadata/` that was just copied. The quarantine keeps at most 256 MiB, and nothing that a guest's write replaces | Read only. **Open,** and none of the five limits |
| Copies of both nodes serve beside the original pair until that reads the witness | Read only. The manual counts it under limit 4. It gives two writers without `promote --force` |
| A torn checksum page and a damaged twin make a sole node fail reads of intact blocks | Reproduced in 3 of 600 aimed seeds. No content is lost |
| A sole node that has lost both state files keeps a torn write-back, and moves the intact payload to the quarantine | Read only. It is reported, and the node needs an operator anyway |

## Fifth review: lost logs beside an empty node, and the speed changes

A reader who wrote none of it read the changes to the tests, the oracle, the matrix and the campaign from a29fe6c to 542540c, and those to recovery and the data path from 33f7f0e.

### Changed expectations

| Change | Verdict |
|---|---|
| The copy of a node without metadata is not intact if its peer may have torn a write (a5cecdc) | **It excused a loss, and 8ed7f62 narrowed it** to unacknowledged writes. A mutant of `mayLackWrite` copied a damaged block over the only copy of a flushed write, and passed 6 of 6 seeds of a directed history. It fails all six with the narrower rule |
| A flushed write counted as unlisted until a background commit would have ended | An older excuse, which hid the same mutant. **Narrowed:** a flush commits its records |
| The zeros of an empty node are no copy beside a peer without its tail (5288275) | Limit 5, but it also covered a node with two damaged twins of any file. **Narrowed** to a wiped node |
| `accept-image` may be needed after the loss of the tail and of both first log files (65ab850) | Accepted: those are the only copies of the entries. **Too wide,** since damage to the other volume's log counts too. It excuses a refusal, and the report and quarantine of damaged bytes. Read only |
| Reads of a dirty block may fail once a sole node has lost its checksums and its image (7f42974), or on a node without metadata whose listed peer is away (e79b907) | Accepted: R3 and limit 1. Content stays checked |
| A flush need not reach a peer whose readmission the witness has lost (a5cecdc) | Accepted: the primary never learned of it, so limit 1 applies |
| An erased image holds no missed discard at a forced promotion (2549335) | Accepted: the operator's word |
| Zeros count as a missed write although a failed discard makes them valid (0bbfe8e) | Accepted: it still requires a lost or unreadable source, and a report |
| No node learns of its peer's sync if a link fails at that time (542540c) | Accepted for the secondary, whose notice may be lost: limit 4. **Too wide** for the primary, which has acknowledged the flush and so has the peer's reply. That exception is now applied, and 1,000 seeds with three storage faults pass |
| Damage to both twins keeps the writes of a backup (041df44) | Stricter, and closes a finding of the fourth review. The random faults no longer destroy the last catalog |
| A torn write-back may be reported (e854922, 1960a82); so may `no-good-copy` on a restored node that had to serve alone (2a13863) | Accepted: limits 3 and 5. Each allows a report on named blocks, and no content |
| The matrix times each read instead of all together (17fe7ed) | Accepted: a hang fails sooner, but the total is no longer bounded |
| The campaign runs no verify beside its planted disk fault (8036f2e) | Accepted: that run tests the checkers |
| Two tests wait for the later write-back (28bca46) | Accepted: both use the raw image. A crash with the loss of the whole group log now costs up to 0.4 s of degraded writes, which the manual says |
| Tests with another setup (5588682, 1394f8e, 182b0f6, d80c3c5, 65ab850), and new decisions (5369873) | Accepted: the expectations are the same or stricter |

### Findings

| Finding | State |
|---|---|
| With b5ee8fd, a large write went to the image while the write-back still read the conflicts of a replay. It destroyed bytes that R4 keeps, and its own data was reported as `unverified` | Seed 50109. Reproduced, and fixed in bcb77eb. Reading that commit had missed it |
| If a sentinel's thread exits last, the directories' locks end before the AIO in flight. A quick restart may then find a file in use | Read only, and fixed in 10eff10. No data was lost, since each file keeps its own lock |
| `cpu/runtime.go` links to three functions of the Go runtime | Sound in Go 1.26, which keeps them for that use. Only a `nosplit` call runs without a processor |

With the narrower oracle and bcb77eb, 3,000 seeds of `TestRandomFaults` pass.
