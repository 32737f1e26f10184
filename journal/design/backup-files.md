# Backup files, and who writes them

## Problem

A backup was a full copy by a script. An increment must be right, must read and store about what has changed, and must be compared before it counts. Stock `qemu-img` must read the chain, and the files are untrusted.

## Who writes the qcow2 file

| Option | Result |
|---|---|
| `qemu-img convert -B` from the delta export, then `compare` with `"backing":null` | **Passes a wrong increment.** After a discard of 1 MiB and the loss of the file's L2 table, which `convert` does not report (L121), `compare` printed "Images are identical": a lost zero flag reads as zeros without the backing file. The chain then had the old data. It also reads each change twice from the guests' disks, so 4% for a change of 2% |
| The same, comparing the whole chain | Right, but reads the whole volume, with no rate limit |
| `qemu-img` for the restore | It cannot write only what differs without a temporary copy, and it reads a file again after our check of the digest |
| **A writer and a reader of one fixed layout** | Chosen. They take 170 lines, and their NBD client 230. libnbd needs cgo, and the load generator's client has no block status |

The writer digests the clusters as the snapshot sends them. After `fsync` it drops the file's cache, decodes the file, and compares the two digests. So the volume is read once.
The reader is sequential: each table precedes its data, an entry must name the very next cluster, and the header must equal the one that the manifest implies. It therefore follows no offset and no name, and the bytes that it restores are the bytes that it digests.
The tests let `qemu-img check` and `compare` judge random chains, the last cluster of 15 TiB, and the file sizes at which a second refcount block begins.

The cost is size: about 1,800 lines with the commands, where 1,300 were the aim.

## The manifest

| Question | Rejected | Chosen |
|---|---|---|
| A link to the previous manifest | With two volumes whose chains restart on different days, the links never end, and nothing can be pruned | Each manifest lists whole chains. Pruning is then a garbage collection, manifests first |
| The digest | SHA-256 proves no more, since nothing is signed, and would be the slowest step | XXH128 |
| The name of the pair's bitmap | An ID stored in the directory leaks a bitmap for each rotated disk | A digest of the directory's path, and a random part |
| A missing newest manifest | Restoring the previous backup would be a wrong answer | A newer image without a manifest counts as an unusable backup |

A model that tested the first version found three omissions. The manifest had no digest of its own, so one changed digit passed `verify`. `prune` checked only sizes, so it could delete the last intact chain.
And a rollback silently ended the volume's snapshots. All three have tests now.

## The rollback

It reuses the catalog's `IsImporting`, so it needs no new stored field, and inherits that field's rules for failovers and forced promotions. Two of them were wrong for a volume that guests have had: an import replaced it, and its deletion did not mark the name as used.
The replica's stage, which stays `Finished`, tells the two apart. A node that misses the end of a rollback is copied in full, as after an import.

## The freeze

A thaw by the daemon would fail with the daemon, and would need new events in both hooks. Instead a shell in a session of its own freezes, waits for the end of its input or for a minute, and thaws.
With a real agent in a Linux guest, frozen backups needed no journal recovery, and an unfrozen one did. After `SIGKILL` of the command, the agent's state went from `frozen` to `thawed`. The suite has only a fake `virsh`.
It cannot freeze a VM on the other node, or one of `qemu-vms`.

## Speed

A full backup of 1 GiB from tmpfs to the machine's virtual disk, on 10 reserved CPUs, three alternated runs in seconds. Each row is one series.

| Change | Before | After |
|---|---|---|
| First version, against `qemu-img convert`, `sync` and `compare` | 6.9, 7.3, 2.5 | 6.1, 4.9, 4.0 |
| Dropping the page cache behind the position, against `qemu-img` | 5.9, 5.4, 6.2 | 2.8, 2.5, 3.2 |
| A sliding window of 16 reads instead of batches of 32, with a new buffer for each | 3.9, 3.5, 3.4 | 3.5, 3.4, 3.5, and three times the user CPU, in the garbage collector |
| The same with reused buffers | 3.3, 3.4, 3.4 | 2.1, 2.3, 2.5 |
| A rollback with that window | 2.9, 2.8, 2.8 | 1.9, 2.1, 1.8 |

With 1 GiB of data, an increment of 2% took 0.26 s on volumes of both 1 and 100 GiB. With 3 GiB of data it took 0.4 to 0.5 s. A restore of those 3 GiB into a new volume took 7.7 s.

Alone, reading the snapshot takes 1.0 s and reading the file 0.9 s, and the comparison must follow the copy. So a full backup is within about 25% of that floor.

At 200 MiB/s, a sleep for each 64 KiB cost 3.5 to 4.0 s of CPU for 0.8 GiB, one for each 256 KiB 3.3 to 3.6 s, and one for each MiB 2.5 to 2.9 s, in five alternated runs. The last was chosen.

## Other guests' latency

The goal is a p99 that rises by under 25%. **It was not shown.** These runs of `peak-4k` lasted 3.5 s, beside a full backup at 200 MiB/s, on a host with a load average of 100 to 200. The p99 without a backup was already 3 to 8 times that of a quiet machine.

| Variant | Write p99 in ms | Without a backup |
|---|---|---|
| A sleep for each 64 KiB | 2.3 to 12.9 | 0.8 to 1.6 |
| A sleep for each MiB | 2.1 to 4.1 | The same |
| That with `SCHED_IDLE`; with one thread; on one CPU | 3.1 to 3.6; 1.3 to 10.2; 1.9 to 3.7 | 0.7 to 1.2 |
| 16, 3 and 1 reads at once | 3.3 to 7.0; 2.1 to 4.8; 2.7 to 6.0 | 1.0 to 2.0 |
| Only the target's writes, without the node | 1.2 to 2.7 | The same |

The client's scheduling makes no clear difference, so the next suspect is the node, whose workers read, check and send the snapshot's data between the guests' requests. [That was later changed](changed-extents.md#off-the-guests-workers).

## What stands in the way

- **A rollback's time grows with the allocated data,** at about 2 s for each GiB. It reads the chain twice, first so that a damaged backup changes nothing, and the volume once. Reading only the changed extents needs a digest for each cluster, and a second code path that trusts the bitmap and repairs no lost block. It was not built.
- **Scattered changes of 4 KiB cost 14 times their size,** because both the bitmap and a cluster have 64 KiB. qcow2's subclusters would help only with a bitmap that is 16 times larger.
- An increment does not read its base. Damage there shows only in `verify`, or when `prune` would delete an earlier chain.
