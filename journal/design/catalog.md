# The catalog, the superblock and image identities

## Problem

In release 0.2.1 the source of a resync imposed its catalog, and a volume that it lacked was deleted. One stale `catalog` file on the
primary therefore deleted the peer's image, or shrank a volume (L06). Images were opened by name, so exchanged names made one VM read
another's disk and overwrote both good copies (L08). `flock` did not see QEMU's locks (L18). The reproduction scripts showed each.

The options below were compared by reasoning and by tests, not by timing.

## Merging

| Option | Outcome |
|---|---|
| The catalog with the higher generation replaces the other | After a forced promotion the empty node has the higher term, so absence deletes again |
| A union, with the latest generation winning per volume | A primary stores a tombstone and dies. Its peer takes over and serves the volume. The old primary returns, and its tombstone deletes a volume in use |
| That union, but an unlisted node's tombstone never beats a listed node's entry | Chosen. The entry gets a new generation, so that a backup with the tombstone cannot delete it later |

The union has a second hole. A primary stores a new volume and dies; the peer later gains it from a node that the witness does not list,
so no replica is an authority for it. Creation now always takes two changes, also for sparse volumes. An entry with `ready_size` 0 that only
an unlisted node has was never seen by a guest, and gets a tombstone. The price is a second catalog write and checkpoint per sparse volume.

The first design used one counter both to order a node's two files and as the superblock's bound. A sole node that had lost both files could then
never tell whether its excluded peer's catalog was complete. `generation` now counts only changes, which both nodes share, and `sequence` counts local writes.

A node with an unusable catalog opens no volume. Opening at the stale size and growing at the merge would discard the added range of a sparse volume.

One wrong guess: a gained volume whose metadata exists is opened, to keep its checksums. The random simulation (seed 62) then reported a size mismatch
for what an interrupted creation had left. Such a volume is now opened only if its image is not empty.

## Superblock

| Option | Outcome |
|---|---|
| One copy per file, written one after the other | Two syncs in sequence, and a torn write beside one damaged file loses both |
| Two alternating slots per file, both files at once | Chosen: one write and sync in parallel, and either file survives a torn write alone |

Release 0.2.1 formats a superblock whose second block is zero. So the first two blocks stay, as empty envelopes of version 2.

## Identity

Refusing every exchanged name would have been simplest, but stops a node that has all of its data. Looking for the recorded identity at the other volumes' paths
serves the right data and writes nothing. Scanning all block devices was rejected, because each path of a multipath device has the same WWID.

A file's identity is its inode number and birth time. The inode number alone fails on ext4, which reuses numbers, so a directory restored by `rm` and `cp`
could look exchanged. The file system ID is only the fallback, because XFS derives it from the device number.

A sampled blank check was rejected: it can overwrite data between the samples. `accept-image` skips the full read. It leaves a marker file instead of
calling the daemon, because a refused image keeps the daemon from starting.

## Reserve

`WriteFile` frees part of an allocated file, replaces its target, and takes the old target's space back. A guest's write can take the freed space first; the
call then frees more, until the reserve is empty. Exchanging each file with a permanent spare has no such race, but doubles the metadata. New files get no
reserve, since they never return it. With the reserve, a full secondary reached the data phase of its resync, where its `ENOSPC` had been reported as `EIO`.

## Times of the volume commands

`go test ./test/volumes -full -v -run 'Many|Import'`, once, on a 32-vCPU AMD EPYC VM. Both nodes shared one virtio disk with ext4
with other jobs, at a load average of 50 to 70.

| Operation | Time |
|---|---|
| Creating 400 sparse volumes of 100 GiB, one command after the other | 49 s |
| With 400 volumes: `status` | 32 ms |
| With 400 volumes: from `kill -9` of the secondary until it is in sync | 1.1 s |
| With 400 empty volumes: `verify run` | 2.9 s |
| Importing 1 GiB: raw into a thick volume; qcow2 into a sparse one | 7.5 s; 5.5 s |
