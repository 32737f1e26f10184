# The damage matrix on real processes

## Problem

Release 0.2.1 passed its campaign, and still lost data when a crash met one damaged file. The campaign never combined the two, and it
accepted any `unclean-restart` report once both daemons had been killed. The simulator has no real files, identities or etcd.

## Options

| Option | Result |
|---|---|
| More kinds of fault in the campaign | Its guests overwrite their working set within seconds, which hides damage. It gained only the two outages, and stricter rules for reports |
| One test for each known fault | These exist for exchanged devices, clones, restored witnesses and forced promotion. They find nothing new |
| A matrix of idle pairs with known content | Chosen. The oracle is a comparison of bytes, and the files are found by listing, so a new file is covered without an edit |

The matrix has 3,990 cells. Of 60 random cells, 22 failed on the code before the write log, 11 of them with wrong data.

## What it found in the new recovery

| Found by | Fault |
|---|---|
| Frozen archives of 0.2.1 | A survivor that had crashed lost its degraded writes: the excluded peer's log was taken to name every write in its intent regions |
| Matrix | With both checksum files damaged, a sole node served a damaged block, since a lost checksum looked like one that was never known |
| Matrix | A sole node whose image was restored after a power loss served the content from before its last write |
| Matrix | Damage to a block of the last flush was repaired without a report, because the entry of its sync was only in the volatile tail |
| Campaign, 1 of 1,040 faults | After a failed sync, a merge and a crash, the replay built another checksum table than the running node had had |
| Campaign | A crash while an empty disk created its volumes was reported as `old-disk` |

For the lost checksums, a third state in the table was rejected: it would have changed the pages, the summary and the write-back. One flag per volume says
instead whether any checksum may never have been known. That left an adopted volume unprotected until verify had covered it, so the third state
was [built after all](group-log.md#other-cases-closed-with-it).

## What the checks permit, and why

- At first, the matrix waited for a checkpoint before it rolled back both files of a sole node's log. That hid a loss, which the [group log](group-log.md) has closed.
- A block that a power loss tore on a sole node is reported as `unclean-restart`. The simulated disk says whether it tore any, and only then is that accepted.
- The first version expected a node to refuse exchanged device names. It finds each image by its identity instead, so the tests require the right data and
  unchanged images, and a refusal only for a foreign device.

## The 30 cells that failed reads beside a good copy

All were a survivor that had lost both checksum files: three ways to stop, five kinds of damage, with and without damaged data. The matrix excused them as a loss of the only evidence, which was wrong.
The sole node could not check a block, and *rejected* it. That made the block dirty, so the returning peer's checksum no longer counted, and the rejection ruled out equal copies too.
In the cells with missing files, about 4,270 of the volume's 4,608 blocks then failed on both nodes, although both copies were intact.

A lost checksum now gives a sole node no verdict, and the excuse is gone. A degraded write whose checksum was only in the lost pages still fails its reads, since nothing can tell it from damage.
The matrix has no such block, because the state file holds the checksums of its last writes.

The matrix used to require no report for a block that may have a payload. It now requires one unless the block holds the payload or the version before it.
A replay into an exchanged image may overwrite the other volume's only copy only if it has kept and reported it.
