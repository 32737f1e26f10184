# K11: another volume's bytes, or damage, are served after an outage

**Suspected by** the model that reduced recovery to [two accepted cases](../design/two-accepted-cases.md). **State:** see the last paragraph. Until 0.5.0: fixed, except under a write that is not known to be durable.

**How it showed.** Both nodes lose power, and two volumes' contents are exchanged in place on both. Each volume then served the other's bytes. Damage to both copies of a block with an unflushed write is served too. Both are reported as `unverified`.

**Cause.** Content that matched no checksum stood in a marked region, or under a write that is not known to be durable.

**Fix.** [L68](L68-damage-served-as-unlisted-write.md) removes the first case, and [K05](K05-restore-after-flush-and-outage.md) ends the second with the reply to a flush. `TestForeignImagesAreNotServedAfterOutage` shows both.

**What remains.** With the evidence that is stored, these two histories are the same: a record of an unsynced write, and two copies that match neither its checksum nor the previous one.

1. A guest writes one sector of a block, or all eight, and the outage tears the block on both nodes. It must stay readable, since its other sectors may have been flushed long ago.
2. The write is whole, and both copies are then damaged or exchanged. Reads must fail.

Further evidence could tell them apart: the checksums of each old and new sector. The old ones need a table of eight times the size, or a read before each write. Neither was tried.

**Independent review: the histories are equal, but a fix is not impossible.** Refusing both would fail reads after an ordinary outage on any disk that tears a block.
Checksums of the new sectors alone do not help, since a damaged sector passes for an old one. The checksums of the old sectors would end the bug, at the price of another table format or of a read before each write.

**Two cheaper ideas, rejected without an implementation.** A search for one flipped bit would recognize the expected failure's damage, but no larger one. It would also refuse a real tear: a write that changes one bit in each of two sectors, as in a bitmap, leaves a tear that is one bit from both versions.
Refusing every mismatch on a disk that writes 4 KiB atomically would help only on such disks, and a file system need not pass that property on.

**Closed in 0.5.0.** A close entry follows an acknowledged write within 10 ms, and a closed block has one checksum. `TestDamageOnBothNodesUnderUnflushedWriteIsNotServedAfterOutage` in test/recovery has the history. Damage to both copies under a record that neither node has closed still looks like a torn write, which is the first assumption of the [fault model](../../docs/reference/guarantees.md).

**Open,** by the verdict of an audit by a model that wrote none of the code. 0.4.0 answered two such histories rightly. In "A survivor's damage passes as a tear", the damage is served and overwrites the excluded peer's intact copy. In "A promoted node's lost write passes as an interrupted one", the previous content is served without a report. A survivor that closes a write once its own copy is durable would narrow the first.

**Expected failure in 0.6.0:** `TestExpectedFailureK11` in test/simulation.
