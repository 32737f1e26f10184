# A replica's stored state

## Problem

A checkpoint of the node's log must store each volume's header, its dirty, bad and changed sets, and the checksums of the retired records.
Format 4 replaced a state file atomically, which needs free space and an inode, so it kept a reserve and a spare inode, and still had open bugs on a full disk.
The plan was metadata of a fixed size, overwritten in place. With one log for all volumes, checkpoints also come far more often: a ring that holds payloads wraps in seconds.

## Options

The first three are calculated for 20,000 uniform writes/s on 40 volumes of 100 GB, and a checkpoint every 2 s. Only the last was built.

| Option | Bytes for each write, in both files |
|---|---|
| Write the table's pages in place | About 8,000: 40,000 writes meet a million pages |
| Write bitmaps in place, 4 KiB at a time | About 4,700 for the dirty set alone, which has 32,000 blocks |
| Write the whole summary, as format 4 does | 3,200, with 64 MiB of runs |
| A base, and deltas that are appended to it | 95, measured by `TestStoreWritesOnlyChanges` on 15 TiB, with the dirty set and the bases |

So `volumestate` owns the checksum table too, and one commit covers the header, the sets and the table's changes. That atomicity also spares the replica any ordering between files.

- **Two areas.** A base goes to the area that the current chain does not use, and a delta to unused blocks. No write touches a block that the last commit needs, so both files are written at once.
  The areas alternate in stripes of 64 KiB, so growth only extends the file.
- **Sectors.** Each has a checksum, the commit's generation and the hash of its content, which is seeded by the previous commit's. A reader takes each sector from either file.
  A generation alone would not do: after a crash it can be assigned again, which is how an earlier attempt at [K12](../bugs/K12-torn-checksum-page.md) rebuilt an abandoned page.
- **Repair is a new base.** The first plan copied single blocks between the files. A base from memory needs no code of its own, and never overwrites the only copy.
- **The sets record their changes.** At first a commit cloned them, and subtracted the previous clone. But a clone makes the next change of each container copy it: see [the stalls](stalls.md).
- **The table records its updates,** 12 bytes each, and names the segments that changed otherwise. Without the latter, a start would load runs that were written back long ago, and begin congested.

## Space

A thick volume's files take 0.26% of its size: 0.2% for the table, and the rest for two areas in two files. Each area holds the largest base: one bit for each block in two sets,
four backup sets, and 1,024 runs for each segment. The table writes back above that number, which costs at most 256 bytes for each run.

## Sparse volumes

The plan allocated all but the table's pages with a sparse volume too. That is 2.4 GB for an empty 4 TB volume.

| Option | Verdict |
|---|---|
| Allocate a segment's pages and its share of the state before the first write to it | Built first. A scattered write of 4 KiB waited for 330 KB in four operations on threads: [S204](../bugs/S204-first-writes-wait-for-metadata.md) |
| The same in batches, or behind the write | Not built. 40 volumes of 100 GB still allocate 10 GB in their first seconds, for 80 MB of data each second |
| Keep room for twice the current base | Not built. A sole node's dirty set can outgrow that on a full disk, and a failed checkpoint stops every volume |
| **Allocate before a write-back** | Chosen. A segment without pages has a run for each written block, so room for its runs also bounds its sets. Exceeding that room starts a write-back, which doubles as the trigger to grow |

One run of 5 s of `uniform` without a prefill, on 10 volumes of 100 GB on tmpfs, on a host that lost 1.5 to 2.2 cores to other machines:
the p99 fell from 1,235 ms to 25 ms, against 0.4.0's 51 ms. The stored set of allocated segments is gone too.

The cost: on a full disk, the runs of a segment without pages stay in memory. If the table was congested by those alone when the disk filled, that volume's writes and discards fail with `ENOSPC`
until 400 KB are free. That is [S16](../bugs/S16-full-data-directory-fails-sparse-volumes.md). Sets that are irregular in segments that were never written can exceed the reservation. The files then grow like any other.

## Torn pages of the table

[K12](../bugs/K12-torn-checksum-page.md) needs a checksum for each sector of the table.

| Option | Why not |
|---|---|
| A CRC and a generation in each sector | A page then holds 992 sums, not 1,016. The conversion would read 4 GB and write 8 GB for 4 TB, while the VMs wait, instead of taking a second |
| 4 bytes in each sector, which keeps 1,016 sums, with the generation added to the CRC | A reader must accept a window of later generations, and each bit of that window is lost for detection. The daemon would also have to read both layouts |
| A third copy of the pages in flight | Half as many bytes again |

Instead, the last page of each file gets the old and the new CRC of each sector that a write-back is about to replace. A start reseals a page whose sectors all match one of the two, under its old generation.
That costs one durable write of 4 KiB for each file and write-back, which writes up to 128 KiB. `TestTornTableSurvivesLossOfItsMirror` loses sums without that repair.

## A write-back while the deltas load

The simulator found stale checksums after a start. The tables share one cache, so a busy table could make another write back while that one was still loading its deltas, and store checksums that a later delta replaced.
The package's own tests had one table, and missed it. Loading now suspends the write-back, which `TestOpenBesideBusyTable` shows.
