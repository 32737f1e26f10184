# Identity decides who owns an image

## Problem

Release 0.4.0 recorded each image's identity, and then let content overrule it in both directions. A sample of 4 MiB, a full read, and thresholds of 2, 32, 96 and 256 blocks, 16 MiB and 192 MiB
guessed whether a file was the image, a backup, a clone or another volume's. A backup whose blocks were all rewritten and an unrelated file have the same evidence, so each fix broke another history:
[L57](../bugs/L57-unrelated-file-beside-copied-metadata.md) against [S180](../bugs/S180-waiting-repair-leaves-one-copy.md) and [S158](../bugs/S158-restored-online-backup-is-refused.md).
Separately, only named images were checked for overlaps, and only when they were created or grown ([L246](../bugs/L246-linked-volume-overlaps-neighbor.md)).

## Rule

A node overwrites an image only if either node has recorded its identity for the volume, if it is blank, or if an operator has named it. `catalog/ownership.go` has the two tables, for a volume with and without metadata.
They read nothing but zeros, and use no log.

| Question | Chosen | Rejected |
|---|---|---|
| A copy in which every block matches | Refused until `accept-image` | Using it. That is content again, needs the full read of [K17](../bugs/K17-image-check-restarts.md), and the copy may be somebody's backup |
| A disk with the recorded identity that was attached anew in the same boot | Refused. The kernel's sequence number is exact evidence, and was stored already | Trusting it. The first history of [L56](../bugs/L56-clone-passes-sample.md) would return. The cost is one command after a logical volume is reactivated |
| The same after a reboot | Used. This is the assumption | Any read before the start, which prolongs every outage |
| `create` or `adopt` on a named image with data | The command names it, for a node that sees the volume unfinished. A node that has missed the whole command refuses it | `accept-image` for every such creation: each reused logical volume and each adoption from DRBD would need two more commands |
| A blank replacement | Read in full before the first write | Checking each range just before the resync writes it. The zeros of a foreign disk are its data too, and would be overwritten before the first other byte is met |
| A device without an identity | Refused at creation, unless accepted | Its bus address. Another disk in that slot would be overwritten |
| A link at the default path | Refused for a new volume. It keeps working for a recorded image | Converting it to a named path, which a sparse volume cannot have |
| A restored data directory | The node keeps running, and rejoins after the command | Exiting, as for any other refusal. `status` then showed nothing |

## Wrong guesses

- The command first counted only for a node that had stayed listed. An ordinary crash during an adoption then needed an operator. Only a running command overwrites an unfinished volume, so that state is the right test.
- A marker can outlast the creation that has used it, if the node crashes just after it has stored its catalog. The next start took it for the acceptance of a replaced image, which hid that the replica was never copied, and a forced promotion then kept the foreign bytes. 0.4.0 has the same path.
  `TestKillAtEachStepOfMissedCreationBeforePromotion` found it once that test accepted its image.
- A directory at an image's path first stopped the primary, because it cannot be proven blank. It now makes that volume offline, as before.

## Overlaps

Sysfs gives exact ranges for partitions and loop devices. For a file or a device-mapper table it gives only the devices below, and reading a table needs `CAP_SYS_ADMIN`. So each image lists the devices below it with their *allocator*.
Two images on one device are disjoint if one file system or volume manager has allocated both. Otherwise they may overlap, and `accept-image` decides. Device-mapper was tested only on a mock of sysfs.

## The wait for the quarantine stays

With the wait disabled, the history of [L55](../bugs/L55-repair-with-full-quarantine.md) lost 16,672 of 81,920 flushed blocks. With it, none. So [S100](../bugs/S100-large-restore-stops-at-quarantine.md) stays open.
That history restores the witness together with the node's metadata, so a flush that waits for the witness will not expose it either. Deleting the wait means declaring it an assumption. The wait for a possible clone is deleted.

## What it costs

- The probe of recent writes is deleted. A rollback under a running daemon ([L66](../bugs/L66-rollback-under-running-daemon.md)) is found by a read or within one verify cycle, and no longer usually within a minute.
- A node that starts while `volumes/` is not mounted records the substitutes that it creates, so the originals then need `accept-image`.

## Results on commit 44feb890

709 sampled cells of the damage matrix pass (`-cells 700 -seed 7311`). Of 12,000 fresh seeds of `TestRandomFaults`, half of them with `-min-storage-faults 3`, three fail.
The same numbers pass on the parent commit, on which they mean other histories. None of the three replaces an image. They are not fixed.

| Seed | History | Cause |
|---|---|---|
| 731002006 | A block is damaged between the resync's read and its write, and is overwritten unkept | The oracle lacks the assumption of [K13](../bugs/K13-overwritten-damage-unreported.md) for a resync's writes |
| 731005518 | An excluded node resumes after a pause and finishes a write. Its old zeros had equaled the latest content by chance, and the sole node's copy was damaged | The oracle counts that copy as intact |
| 732004612, with three storage faults | The primary's disk is full, so the repair of a torn block on its restored peer waits for the quarantine. The block is reported, and the pair is in sync without it | [S100](../bugs/S100-large-restore-stops-at-quarantine.md). The seed passes with the wait disabled |
