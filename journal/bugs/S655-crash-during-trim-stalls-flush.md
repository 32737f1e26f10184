# S655: a crash during large discards stalled the next flush

**Found by** a model that wrote none of the code, on 0.5.0.

**How it showed.** The primary crashed with 32 discards of 1 GiB in flight on a nearly empty sparse volume. The guest's first flush took 36 s to minutes, both after a restart and after a failover. The pair could not fail over meanwhile.

**Cause.** The flush and the resync read every block of the open records, holes too, with one durable settlement for each 128 KiB. Nothing bounded the zeroings in flight but their number, 512.

**Fix.** Both parts are in `replication/zeroing.go`.

1. Before any decision about a long open zeroing, a job maps its range on both nodes under the lock, and settles the shared holes by extent.
2. A volume starts zeroings only up to 1 GiB together. That bounds the reads where there is no hole: in written data, and on a block device.

**Invariants.**

1. A block is settled without a read only if, on every reachable node, it is a hole in a synced image of full size, has no payload, is not bad, and expects zeros: by its open record, or without one by its checksum.
   Tables B and C choose zeros for such a block too, without a copy or a report. The settlement changes no image. If either node fails its sync, its listing or its size, the blocks take the ordinary path.
2. The budget only delays the start of a zeroing. No guest's flush passes it, and [writes do](S1120-writes-wait-for-queued-zeroings.md) only in other blocks.

**Result.** The script's flush took 36 s before, and 0.02 s after, on tmpfs. With 8 discards of 1 GiB over written data, it took 39 s and 8 s, in single runs.

The simulator's random zeroings are too short for the job of part 1. With its minimum length set to 0, the block histories and 300 seeds each of five random tests passed.

**Tests.** `TestHolesUnderOpenZeroingNeedNoRead`, `TestHoleOnOneNodeDoesNotEndZeroing`, `TestUnprovenHoleIsNoZeroedHole` and `TestZeroingsInFlightAreBounded`, each with a fault point, and `TestZeroedHolesExpectOnlyZeros`.

**Cost.** Protocol 6 has a new use of the flag `Hole`, in `Map` and `Zero`. Deep queues of discards are slower where each waits for the disk. One NBD client on an empty volume, on three shared vCPUs:

| Discards/s | Before | After |
|---|---|---|
| 1 GiB at depth 32, tmpfs | 3,966; 2,176; 4,443 | 1,686; 1,596; 1,979 |
| The same on ext4 with writes of 4 ms | 363; 280; 607 | 58; 56; 56 |
| 64 KiB at depth 128, on that disk | 3,031; 2,685; 2,800 | 1,076; 1,113 |
| 64 KiB at depth 1, on that disk | 61; 61; 60 | 62; 62; 63 |

The last two runs at depth 128 did not alternate with the others. Discarding a volume of 100 GB on that disk takes 2 s instead of 0.3.

**Rejected.**

| Option | Why |
|---|---|
| Repeat an open zeroing at recovery, instead of examining it | Under a restore that nothing has exposed, it would overwrite later writes, which table B keeps |
| Apply the budget at admission | A front end takes nothing more from a queue whose request waits there, so the guest's reads would wait for its discards |
| Only the budget | 40 volumes with 1 GiB each would still take over a minute |

**What remains.** Written data under an open zeroing is still read: up to about 2 GiB for each volume. So are the holes of a primary that is itself the target of a resync.
