# Snapshots for backups

## Problem

vhost-user disables libvirt's backup jobs, and a copy over NBD takes minutes while the guest writes. The images must stay plain raw files,
a volume without a snapshot must not get slower, and a backup must never harm a guest.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where old data goes | Redirect-on-write makes the image incomplete. Reflinks and LVM snapshots exist only on some storage, and bypass the checksums | Copy-before-write, in a wrapper of `block.Device` |
| Writes in flight at the instant | Counting them costs every request of every volume | One flush, which already waits for earlier writes. Without a snapshot the wrapper tests one pointer |
| When the old content is read | At `Submit`: waiting writes then hold the pool's buffers, which the reads need. Two busy volumes can fill a size class | At `Admit`, before the write has a buffer. `Admit` returns once the reads are submitted, so the queue stays deep |
| Readers against writers | Range locks let a slow backup delay the guest | None. A block that is not preserved is unchanged, so a reader reads the volume and then replaces the blocks that are preserved by then |
| The scratch file's layout | The volume's offsets need no index, but turn random writes into random allocating writes | Append in 256 KiB segments, with a map from block to slot and CRC-32C |
| A slow scratch disk | Never waiting fails the snapshot whenever a guest briefly outruns the disk. A limit per request lets a disk of 1 MiB/s throttle the guest for good | Both a limit per request, and one on the age of the 8 MiB backlog |

A flush keeps its order behind delayed writes, and later writes behind it, so the epochs on both nodes are those of a volume without a snapshot.
The price is that a large discard delays the volume's other writes while its data is copied. A discard of 1 GiB of data needed over 2 s on the test
machine, and failed the snapshot; one of 128 MiB took 0.7 s. Ignoring discards is not possible, because they must read as zeros.

## Discards

One limit of 2 s covered both a slow scratch disk and the copies that a guest's own requests need, so `fstrim` failed backups.

| Option | Verdict |
|---|---|
| Acknowledge the discard, and punch the hole later | Not built. It needs a replicated set of ranges that read as zeros, and the image would no longer be the volume |
| Let later writes and flushes pass the discard | Not built. Promise 9 forbids it across a flush, and a journaling guest flushes every few seconds |
| Preserve only what an increment will read | Not built. It does not help a full backup, and the export could not be read everywhere |
| Admit a zeroing without asking the volume, so that the gate sees the whole queue | Not built. Its real admission could then wait for buffers that the writes behind it hold |
| **Two limits** | Chosen. The scratch disk gets 2 s for 8 MiB, as before. A request gets 20 s, and a few large zeroings count only through the requests behind them |

A large zeroing is admitted before its copies, and other changes stay unadmitted while it waits, so they hold no buffers. Its copies enlarge the default space, up to the file system's reserve.
That made the index the limit, at about 20 bytes for each block in a map. It now has one element for each run of up to 32 blocks, and 4 bytes of checksum for each block.

Two wrong guesses:

- That the gate then sees a whole queue of discards. The volume admits only 32 requests after a flush, so in the model a queue took 96 s while none seemed to wait for 20 s. An explicit `--max-delay` therefore still adds up
  the time with eight or more. The default does not, since XFS keeps the queue full for a whole `fstrim`. **A write behind a ring of 128 discards can so wait for about four times the default limit.**
- That 20 s suffice for any discard. The script of K20 needs 52 s for 256 MiB on its slow disk, and delays nothing else.

## What the design missed at first

- Freezing writes before the flush is admitted can deadlock, since frozen writes hold the volume's buffer quota. The freeze now follows the admission.
- Writes that one snapshot delays already hold buffers when a second snapshot starts. They now count as earlier than the second, whose flush queues behind them.
- QEMU's tools reconnect silently, and would continue with a later snapshot of the same name. Refusing processes that are older than the snapshot is wrong,
  because `sh -c` runs its last command in its own process. The node records which snapshot each such process has opened.
- The scratch file was first a `store.File` like an image. With its file system frozen, the guest stalled until the thaw and the node lost its role, although
  the model's hung disk passed: the store submits on the loop, and `RWF_NOWAIT` does not cover a freeze. Scratch I/O now runs on other threads. The same
  experiment then delayed one write by 2.1 s, and failed only the snapshot. The measurements below predate this change.
- The model failed 12 or more of 4,000 seeds on groups with a member that was deleted before it became active. Such a group is never exported, which a test of the manager now checks.

## Measurements

On a shared 32-vCPU VM at a load average of 30 to 100, with both nodes and the scratch file on one virtio disk. `fio` over NBD for 3 s on a full 2 GiB volume,
so that nearly every write is a first write. Three alternating runs:

| Load | No snapshot | With one | Longest write with one |
|---|---|---|---|
| 1 MiB sequential, depth 8 (MiB/s) | 400, 511, 525 | 214, 149, 193 | 177 ms |
| 4 KiB random, depth 32 (writes/s) | 14,169, 10,275, 15,659 | 9,022, 6,918, 8,588 | 24 ms |
| 4 KiB random, depth 1 (writes/s) | 2,043, 1,178, 2,124 | 1,648, 948, 1,536 | 10 ms |

`create` took 44 ms. `nbdcopy` read the snapshot in 3.6 s, and the volume in 1.9 s: a snapshot has at most 6 reads in flight.
The effect of a backup at 200 MB/s on other guests' p99 is not measured: without a backup it already varied from 6 to 463 ms there.

`go test ./test/backup -run LinuxGuest -backups 20` passed in 46 s at commit 5ae6ec0.
