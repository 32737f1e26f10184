# Upgrading without losing writes or the single writer

## Which copy wins in format 1

Format 1 has no log, and a crash erases the checksums of every intent region. The first migration marked both nodes as having lost writes wherever they had such regions.
After a power loss of the primary and a kill of the secondary, the primary's copy therefore stood: 466 of 1,000 acknowledged writes were overwritten on the node that still had them.

Format 1 did store the answer: `sealed`, and the boot in which the node was last complete. The migration had dropped both.

| Option | Verdict |
|---|---|
| Make the rebooted node no authority, as format 1's source rank did | Not built for the common case. Such a primary does not serve until all regions are compared, which can take hours |
| **Set `HasLostWrites` only if the node was neither sealed, nor listed alone, nor in the same boot** | Chosen. Recovery's own rule then takes the copy of the only listed node that kept its writes |

The evidence is stored in the new superblock until the first resync, because the volumes are converted later and the process may die in between.
One rare case does use the authority: a failed disk that could not store its own failure, which only its peer remembers.

## A forced promotion between the two restarts

The upgraded secondary saw no lease, because format 1 has none, and no session, because the versions differ. Its first problem advised `promote --force`, which gave two writers.
Three signs now refuse it: a handshake with another version, a hello that says "serving" although it is rejected, and a status at the witness that says so and is renewed.
The status is the only one that every release publishes, but only every 5 s, so the command watches for up to 8 s instead of 4 after the death of a node that served.
Comparing the status's time with the local clock would have saved that wait, and would have trusted two wall clocks.

## Frozen data directories

A node tells an extracted archive from the original by inodes and boot IDs. The tests first gave up on that, and so covered only "both nodes rebooted", which is why they missed the loss above.
They now rewrite those identities with encoders of their own, so one archive serves for a crash and for a power loss of either node.
