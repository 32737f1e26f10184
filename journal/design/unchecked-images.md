# Unchecked images, in place of the probes

## Problem

An image can be restored without its metadata. Commit cb9df79 read up to 48 recently written blocks at each start, and compared the whole volume if
several failed (`restored-images.md`). The campaign still lost a flushed write. After a power loss every probe lay in a marked region and was excused, so a
restored image counted as in sync. Of 20 variants of a restore, 12 passed the probes: a partial restore, newest writes that changed no byte or were trimmed,
a restore under the running daemon, and others. No threshold closes these, because a sample says nothing about the blocks outside it.

## Options

| Option | Verdict |
|---|---|
| More probes, or other thresholds | Not built. A partial restore passes any sample |
| Resync the whole volume after each unclean start | Not built. No failover for hours after each crash |
| One flag per volume, shared by both nodes, and one volume at a time | The first version, of 112 lines. It passed the 20 variants. It could not say which node was unchecked, lost a volume's progress at a reconnect, did nothing on a sole node, and made `can_fail_over` false for the whole scan |
| Each examination removes its blocks from an unchecked set | Not built. Any scan would count as progress, but the secondary does not know whether a repair has followed its examination, so a second mechanism was needed anyway |
| **Each node owns a set of 256 MiB slices, and the serving node scans them** | Built. It passes the 20 variants on files, and the 18 that apply on loop devices |

## Decisions

**Who notices a mismatch.** The first version looked at the primary's reports. The replica now notices it in `Examine`, on either node, so no message can be lost.

**No endless checks.** A block that has failed does not start another check until it has been found good. The first idea, to excuse every reported block, would miss a
second restore of the same backup. So the check reads a repaired range again, which ends the excuse unless the repair did not hold.

**`can_fail_over`.** If it were false during the whole check, a rack outage would show no failover for hours. If it were always true, a script that waits for it and kills
the primary would race with the check. It is false until the 32 newest writes are read, and for the rest of a check that has found more than [one isolated block](recovery-checks.md#what-they-found). That is a hint and no proof:
only `status --check` means that both images are proven.

**`verify run` pauses the check.** Otherwise its first finding starts a check that repairs the other damaged blocks first, and the command does not list them.

**A device's token covers the devices below it.** The design named the device's own sequence number and write counter. By my reading, `lvconvert --merge` changes a logical volume
through the devices below it, and so does a write to a loop device's file; only a simulated sysfs tree tests the former. The price is a check after each restart if the disk also holds the metadata.

**Default images are not read at the start.** The first version compared every image with a changed identity in full. One latent bad block in a copied data directory then made the whole volume
count as replaced, which stops a sole node. The node never refuses its own files, so it only tests their newest writes, and leaves the rest to the check.

**One exception to "a changed identity must match in full".** An operator may move a backup over a named file, and expect a resync. Content cannot tell that from a sibling
which shares the newest writes. Such a file is accepted if it is on the recorded file's device, where no mix-up of device names or mounts can put it, and holds most of the newest writes.
For the same reason, a file system on a loop device is identified by the path of the backing file, as a logical volume keeps its UUID through a snapshot's merge.

## Disks with equal identities

A WWID, a serial number, and a file's inode and birth time can all repeat. If the node had never seen both disks at once, the other one passed for the image and was overwritten.
So was any file that took the name `volumes/NAME.img`. The quarantine kept at most 256 MiB of that, and nothing of what a guest's write replaced before the scan.

| Option | Verdict |
|---|---|
| Read every image in full after a reboot, before its use | Not built. A rack outage would last for hours |
| Refuse an image in which no data matches, always | Not built. A restore of a small volume that was rewritten in full looks the same, and the repro script of restored images does just that |
| Keep the checksums of earlier versions, to recognize a backup | Not built. It needs a new stored structure, and a clone has those versions too |
| Stop repairs when the quarantine is full | Not built. Guests' writes would still overwrite the disk unread |
| **Ask the content only if the kernel cannot confirm the disk, and save the differences before the start** | Built. The identity now includes the boot ID and the disk's sequence number |

No content tells a backup from a clone that has had writes of its own. So one of two goals had to give way: after a reboot, a restore that differs in more than 192 MiB needs `accept-image`.
So does one that shares no data with the volume. Within one boot, or beside the metadata, a restore in place needs no command at any size.

The first version let a sample pass after a power loss if most of it matched, since any marked block may hold an unlisted write. A restored image passed that in a test, so the limit is now 96 blocks.
The second refused every leftover default image on a node without metadata, and failed `TestEmptyDiskRejoins`. A file that fits the quarantine is now overwritten there, as before.

A sample is no proof. A disk with the recorded identity passes if it equals the volume in the sampled blocks: a clone that holds the newest writes, or any disk while the volume has no checksum of
data yet. It then counts as a damaged image, whose repairs are reported and kept while there is room. A volume of format 1 has no identity, and is not tested at its upgrade.

## Measurements

One pair on tmpfs with 40 sparse volumes of 100 GiB, no guests, on 12 CPUs of a busy AMD EPYC VM. The secondary is stopped with the signal, and started again. Each cell
has three runs, in seconds from its start.

| Signal | Data | Until `can_fail_over` | Until `status --check` succeeds |
|---|---|---|---|
| `SIGKILL` | None | 0.32, 0.18, 0.16 | 2.99, 2.76, 2.47 |
| `SIGKILL` | 2,000 MiB | 0.29, 0.24, 0.30 | 3.37, 3.44, 3.78 |
| `SIGTERM` | 2,000 MiB | 0.22, 0.17, 0.20 | 0.25, 0.21, 0.25 |

So the 16,000 slices of 4 TB cost under 3 s by themselves, and the change token spares a clean restart all of the check. A full 4 TB was not measured here.

## Limits

- A change under the running daemon is found only when a read or verify meets it. A clean stop before that stores a valid token.
- In sync, the check reads both copies although one may be proven.
- A restart of the unchecked node begins its check anew.

## Space for the metadata

With a full data directory, all volumes stopped after 609,509 uniform writes to two volumes of 100 GiB whose images were elsewhere. The checksum tables had used up the reserve.
The tables are now allocated up front, and the reserve grows by 3 bytes per block for the state files. On a file system of 900 MiB that was then filled, the same load ran
for 120 s and over 930,000 writes without an error. A first version took whatever fitted. On a file system of 120 MiB it left no room for the second volume's log, and could not have
held the 400 MiB of tables anyway. The second version refused a creation without a complete reservation.

That was too eager. The manual had set no size for a data directory beside named or sparse images, so set-ups that worked were refused. The third version allocates the tables
completely or not at all, takes at most half of the free space for the state files if anything is missing, and warns. The state files hold the checksums that a table cannot take, at 8 bytes each.
On the full file system of 120 MiB, the load then ran for 120 s and 2.3 million writes without an error. It would still fail later: only the complete reservation has no limit.
The payload log then broke the same case again, by allocating 93 MB for the two volumes. Its room is now at most a sixteenth of the file system.

## An image that cannot be opened

A primary used to start without an image only if every write of that was synced. So a kill under load, or any power loss, still stopped all volumes. Now the unsynced writes count as those
of a failed sync, for which recovery already has rules. A random test in the simulator starts nodes without one image amid crashes, power losses, partitions and switchovers.

| Version | Result |
|---|---|
| The resync defers the offline volume whenever the peer holds every write | 20 of 300 seeds failed, for several reasons. In the worst, the primary had lost power, counted as up to date after the resync, excluded its peer, and later served old data for a write that the peer held |
| A former primary may be the secondary with an offline volume | 9 of those seeds reported read errors for it. Such a node can confirm no flush, so it now ends the session and is excluded |
| It defers only if both nodes hold every write, and otherwise the resync waits | 8,800 seeds passed |

So after a crash under load the other volumes are served and mirrored, but the pair is not in sync until the image is back. Real-process tests had passed the first version.
A secondary still does not start without an image: serving that volume alone while the others stay in sync needs a witness record for each volume.
