# S514: a read of an intact block fails while its image cannot be synced

**Found by** the simulator (`TestRandomBackupsBesideOutdatedReplica` with `-min-storage-faults 3`). **State:** fixed. It was not reproduced on the real programs.

Both seeds have storage faults on both nodes (class 2), so a read may fail. But the oracle's rule 2 requires a read to succeed if the serving node's copy is intact and readable, as it is here. The oracle is unchanged.

## Seed 2000638056, block 16356 of vm01, on d98973c0

**The trace shows:**

| Time (s) | Event |
|---|---|
| 0.30 | The block's only write reaches both nodes |
| 0.37 | The replica of a, the primary, becomes outdated. From 5.97, each sync of its image fails |
| 6.84 | b's image is truncated, which zeroes its copy, so every block awaits a comparison |
| 7.05 | A guest reads the block. a's sync fails, and its read of the image succeeds. The guest gets EIO, and both nodes report `no-good-copy` |

**Cause.** `skipFailedImage` marks a block of an outdated image that cannot be synced as unreadable, if the block is dirty, open or awaits a comparison.
A temporary print in `planBlock` showed that a's content matched the checksum of both nodes, with `IsUnreadable` and `MayBeVolatile` set. Table C therefore found no source, and the verdict was `reject`.

**Recovery.** In a variant that ends a's sync errors after that read and injects no later fault, a is readmitted at 9.55, and b's copy is repaired from a's at 9.59. Later reads return the write, and the oracle's other checks pass. So this run loses no data and returns no wrong data.

**Inferred, not tested.** `no-good-copy` may lead an operator to run `repair --accept-loss` while the syncs still fail, which could replace the intact copy.

## Seed 2000638059, block 4 of vm01, on 0bf61d63

This seed passes on d98973c0. No fix is known to explain that.

**The trace shows:** the block's last write is acknowledged at 4.50. b's metadata is restored, and a is a sole node from 8.99. Each sync of a's image fails. a writes the block again at 9.00, and two flushes succeed. At 9.14, a guest's read causes a sync, which fails, and gets EIO without a read of the image.

**Inferred.** The write was replayed from the log, whose payload also satisfies the flushes. The oracle counts the write as closed after a flush, but its record stays open until the image is synced, and `planOpenBlock` postpones a block with `MayBeVolatile`. Nothing is rejected or overwritten on that path. Recovery was not tested.

## Fix

| Part | Fix | Test |
|---|---|---|
| The first seed | `skipFailedImage` went with the outdated replica. A closed block is read whether or not its image can be synced | `TestRandomFaultsBesideFailedImage` |
| The second seed | [S992](S992-logged-block-unreadable-on-failed-image.md): a block with a payload is not volatile | `TestSoleNodeServesLoggedWriteThatItsImageFails` |
| The overwrite | It was real, also without an outdated replica. If neither image could be synced, `--accept-loss` took a postponed block for a lost one, and wrote the damaged copy over the intact one in 9 of 16 runs. It now refuses, and changes nothing | `TestAcceptedLossSparesBlockWhoseImagesCannotBeSynced` |

The block of a failed write still fails its reads while no listed node can sync it, since a power loss could take back what a guest has read.
