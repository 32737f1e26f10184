# Dirty marks that hid damage

## Problem

Row 3 of table C reported no difference in a dirty block, since the peer had missed a write. Six seeds of the random simulation showed a resync that
overwrote a damaged or restored copy without a report, and without keeping it. A block can be dirty, or have an open record, although that explains nothing:

| Seeds at a0f6aecc (* with three storage faults) | Why the block counted as written |
|---|---|
| 24491, 40288*, 42858* | A sole node could not read the block, made it `bad`, and later found it intact. Every settlement of a sole node made its blocks dirty |
| 44500* | The source's image was truncated, which makes every block dirty |
| 21327 | The source had an open record. The restored target held a version from before both of that record's checksums |
| 43987* | No fault of the product: a misdirected write hit the block between a failed read and the repair that this read had caused. The oracle now allows that |

## Options

| Option | Verdict |
|---|---|
| Report whenever the target fails its own checksum | A resync writes the image before its settlement. After a crash in between, that is a false report without any storage fault |
| Report whenever both tables agree | The same false report, if the guest then restores the first content, as a discard does |
| A second set, of blocks that are to be compared but were not written | A new stored field, for two causes that are both visible without it |
| **Make the source's dirty set exact, and compare the tables where it cannot be** | Chosen |

## Rules

- A sole node's settlement makes a block dirty only if it changes the checksum. A peer that is still `bad` there is repaired by a scan, with a report.
- The peer's own dirty set, and that of a replaced image, explain a difference only if the two tables differ.
- An open record explains the copy of a node that is no source only if that copy matches one of the record's two checksums.

A guest's write still replaces damage without a report, in sync or not. `test/simulation/testdata/histories.txt` has a history for each rule, which fails with that rule's fault point.
