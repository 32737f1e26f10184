# One failed image

[Withdrawn in 0.6.0](no-outdated-replica.md).

## Problem

Any failed write of an image, `ENOSPC` too, gave up the whole node. One read-only logical volume left 40 volumes with one copy (S27), and on the primary it restarted every VM.
A sparse volume that filled the primary just before the secondary did that for nothing (S193). If the fault hit both nodes, both could count as failed (S191).

## Options

| Option | Why not |
|---|---|
| An exclusion for each volume at the witness | It changes the record, both Spin models and every takeover, and an in-sync pair would need the witness for a write |
| Detach the volume from the link, and serve it by a sole node's rules | A primary could not use its peer's image, so the role would have to move, and two nodes with different failed images would have no good primary. It needs publications and a second log file for each volume, and a new link to return. A full node would get no discards |
| The failed replica's table takes each checksum, and the image counts as damaged | The table needs pages on a full disk, and every missed write becomes a report |
| **The replica stays on the link as a resync's target whose writes may fail** | |

The last reuses what a primary that is a resync's target already did: it reads unsynced blocks through table C. A write that the image fails ends its record with a flag that marks the blocks dirty and leaves the table alone.
So the replica's own log always names what it lacks, and the other needs no dirty marks. The return is an ordinary scan of the unsynced blocks, and one frame.

## What the model and the simulator corrected

| First guess | Counterexample | Rule |
|---|---|---|
| Close entries carry positions as in sync, so they expose a restore of the current replica | A backup has the record of a write but not its data. In sync the peer's copy decides that; here the write is undone after its flush | Each flush stores a *new* position of the current replica on the outdated one, after the close entries |
| That suffices | The same backup, from before the failure | So does the change to `outdated`, first. No attempt starts meanwhile. The model's rule is `OutdatedPosition` |
| An image that is offline at a connection is outdated before table B | Its log may be the only evidence of the other's restore | Records from before that connection are still adopted, and decided with both logs |
| A dirty mark of the outdated replica is like any other | A failed write changes part of a block, and a failed zeroing then makes both tables agree. That was reported as damage | Its marks count as writes |
| The current replica needs to store nothing | After a readmission its dirty set is not empty, which a start takes for service alone under a restored superblock | `is_peer_outdated`. It is set second and cleared first, and never chooses a source |
| Without a source for one volume, the node is outdated | The other volumes stopped, and a promotion then lost their open records | Only the connection fails, and `repair --accept-loss` accepts that replica |

With an image failure and one restore, the model has 4.3 million states, and none violates a promise. It does not have the third row, or the two steps in which the nodes store the change.

## Limits

- A replica that needs a full comparison cannot become outdated, since no dirty set describes it. Its node stays excluded.
- A hung image still counts as a hung disk.
- Verify skips the volume, so its only copy is checked only by reads.
- On an outdated primary, a write is followed by a shared flush, and a read of a dirty block takes a round trip. [S305](../bugs/S305-outdated-primary-is-slow.md) has the costs that were removed.
- With `degraded_writes = "refuse"`, a write that one image fails is failed at once.
