# The write log, and recovery by evidence

## Problem

Release 0.2.1 stored checksums lazily, and kept only a coarse intent bitmap. After a crash, a block that did not match its checksum might be a recent write
or damage, and recovery picked one node as the source for all such blocks. So a crash plus one flipped bit could overwrite the good copy.
Each earlier fix had added a heuristic: probes by zone, source ranks, report counts, a stored set of lost blocks.

## Design

Each node records a write's position, blocks and checksums before it writes the image. The newest entries are in a mapped file on tmpfs, which survives
a crash of the daemon but not a reboot, and a flush makes them durable. One pure function, `recovery.Decide`, then judges each block from both nodes' records,
for verify, resync, repair and failed reads alike. [What the log costs](write-log-cost.md) has the measurements, and
[the models](recovery-and-membership-models.md) and [the simulator](simulator.md) what they found.

## Choices

These were decided by reasoning, the models or the simulator. The rejected options were not timed.

| Question | Choice | Rejected, and why |
|---|---|---|
| One log per shard or per volume | Per volume. A damaged log affects one volume, and a volume can be created, deleted or adopted alone. | Per shard would let flushes of several volumes share one commit. That is the first thing to try if flushes on a disk need to be faster. |
| A damaged metadata file | Each has a mirror, and the newest valid copy wins. The log's mirror lags, because the peer is the second copy, or on a sole node the [group log](group-log.md). | Recomputing lost checksums from the image accepts any damage that it has. |
| Both copies lost on a sole node | It refuses to serve until `promote --force`. | Serving unchecked data. |
| Order after a flush | Neither node applies a later write until both have synced. Only the last epoch is then uncertain, and blocks can be decided independently. | A barrier on each node alone. The model breaks flush order with it: W1(x), flush, W2(y), W3(x), and one damaged block. |
| When records are forgotten | A completed flush is a checkpoint, and a timer makes one for guests that never flush. | A separate protocol for checkpoints. |
| Recovery after a crash | The primary serves at once, and merges uncertain blocks beside the guests. A read of such a block merges it first. | A replay phase with one source node, which is the mechanism that lost data. |
| Checksum pages | A page is written only after the image's sync covers its writes. | An overlay of unsynced checksums, which adds a second lookup to every read. |
| Intent marks | They are log entries. They bound the comparison after both nodes lose their volatile tails. | A file of their own, which is one more thing to lose or roll back. |
| Positions | An era for each connection, and a counter. | One counter, which two nodes can both advance while they are apart. |
| No good copy | The block is marked `Rejected`, and reads fail on both nodes until a write replaces it. | Taking either copy. |

## What went wrong on the way

- **A checksum in the table is not proof.** The table takes it before the sync, which may fail. Several simulator failures were this one mistake in different places.
- **"May have lost writes" is a property of a block, not of a volume.** Deciding it for the volume accepted stale content for blocks that the node had certainly held.
- **One probe per write was too few.** A restored image that lacked one 16 KiB write showed one mismatch, which looked like one damaged block. Both ends of a write are now probed.
- **Two files rolled back together** are consistent with each other. So the superblock bounds each log, and the peer and the witness bound the superblock.

## What remains

Damage to a block with a write in flight, when no known version is left on either node, cannot be told from a torn write.
It is reported as `unclean-restart`, and the overwritten bytes are kept. [The group log](group-log.md#what-no-evidence-can-decide) has the argument.
