# The campaign with saved VMs and guests on both nodes

## Problem

The campaign had no QEMU, kept all guests on the primary, and its promotions lost no write. So it said nothing of save IDs, forwarding or migration.
It also missed a planted fault that 0.4.0 listed, and three rules had no test that fails without them.

## Saved VMs

| Option | Verdict |
|---|---|
| A few kinds of fault with a Linux guest | Rejected. A boot takes 10 s or more under emulation, and only those faults would meet a save |
| A save on a volume of the history | Rejected. The guests must write during each fault, so every save would be stale |
| A QEMU without a guest, on a volume of its own, around any fault | Chosen. Two starts of QEMU for each fault, and every restore of a disk holds a save ID |

The change that makes a save stale is a discard of a blank block. The volume's content then never differs, so no fault's expected reports change.
It starts at a random time within the fault, on whichever node takes it. If it fails, either outcome of the restore is accepted.

## Guests on the secondary

The rule `two-writers` needed no change: a volume has one token, so an acknowledged write on one node still ends the earlier sessions of the other.
The harness needed three changes. A read-only export is closed, since it never becomes writable. A reader stays beside the other node's writers, and ends when none of those makes progress, since it may hold the tools' token.
The final read of the working set opens a session of its own.

The first run found that the clients of a primary with a hung disk waited for good, and kept their tokens.

`disturb-migration` resumes both ends, as a manager that has lost a reply would. In 23 runs the destination won 12 times, the source 10 times, and neither once. It requires no winner, since a takeover may fence both.

## skip-image-check

The guess in the list of changed tests was right: any mismatch starts the image check too. The guests' first requests met an old block, so the check ran anyway.
`old-image-idle` keeps them paused. Background verify then finds the blocks within a second, mostly before the campaign has read the images: a wrong image showed in 1 of 18 faults, and 16 failed otherwise.
A further run showed why: those reports follow the pair's claim to have checked both images, which the campaign takes as a violation.

## Three rules without a test

| Rule | Why its test passed without it | Now |
|---|---|---|
| Only an up-to-date node raises its checkpoint number at a stop | Presumably the log's position exposes a sole node's restore too | `TestRestartsDoNotHideRestoreOfBothNodes`. Only that number exposes a restore of both nodes. 16 of 16 seeds fail without it |
| A node drains and syncs its volumes before it excludes its peer | Acknowledged writes are durable anyway | `TestPrimaryWithHungImagesDoesNotExcludeItsPeer`, 16 of 16. A first history hung the whole disk, which also blocks the swap, and showed nothing |
| A node with an untrusted catalog does not serve | It has not started its log, and does not serve without that | Redundant |
