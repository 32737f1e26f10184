# K15: reads of intact blocks fail after a promotion with old metadata

**Suspected by** a model that reviewed the checkers ([third and fifth reviews](../design/checker-review.md)). **State:** see the last paragraph. Until 0.5.0: open.

**How it shows.** A sole node's metadata is rolled back, while its image keeps later flushed writes. After a reboot and `promote --force`, reads of those intact blocks fail.

**Cause.** The old checksums do not match the later content, which then cannot be told from damage.

**Tried.** A script restores the metadata in place and clears the run directory. Reads failed in 3 of 3 runs, and succeeded in the control. Without the reboot they succeeded in two runs.
Reads were also suspected of failing on a node without metadata whose listed peer is away. In one run that removed a volume's metadata files and promoted the node, they succeeded. Other ways to that state were not tried.

**Why the reads must fail.** These two histories leave the same image, metadata, peer and witness:

1. The sole node writes and flushes X, and its metadata is then rolled back to before that write. X should be served.
2. The sole node rewrites as many other blocks with their old content, its metadata is rolled back in the same way, and damage puts X into this block. X must not be served.

Both were run on the real programs. The images were byte-identical, and so were the problems in `status`. The image's change time is later than the metadata's in both.

Whatever the node stores about X in its data directory goes back with the rollback. The image is raw, so it has no room for evidence, and the peer is away.
That leaves the witness, which would need the checksum of each degraded write before its acknowledgement, and is on no write path by design. So the choice stays with the operator: `repair --accept-loss` serves the blocks.

**Independent review: the argument holds.** The node refuses in both histories, so it serves no wrong data and overwrites nothing. Serving would be [K10](K10-promotion-after-lost-record.md) in the second.

**An assumption in 0.5.0.** The two histories above are the second row of class 3 in the [fault model](../../docs/reference/guarantees.md). Reads fail until `repair --accept-loss`, and nothing is lost. `TestPromotedNodeServesUnprovenBlocksOnlyOnceTheyAreAccepted` ("old metadata") in test/recovery has the history, runs that command and checks the data.
