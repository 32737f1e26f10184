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
