# K16: a pair with intact data waits for an operator

**Suspected by** the models that [swept the simulator's seeds](../design/two-accepted-cases.md) and [reviewed the checkers](../design/checker-review.md). **State:** see the last paragraph. Until 0.5.0: open. The case that lost data is fixed.

**How it shows.** A sole node stops cleanly, and loses both state files of a volume. Its image, log and checksums are intact, and its peer returns. No node serves, and `status` asks for `promote --force`.

**Cause.** The loss of both copies of a metadata file counts as a rollback, and the excluded peer is not known to be current.

**Examined.** A state file holds the log's identity and start, the block sets, and the summary of the checksum table. Without it, nothing shows which blocks were rejected or which pages of the table are current.
So intact files look like those of a volume whose image and table were restored, while the peer lacks the sole node's writes. Serving them on the image's word was rejected.

The remaining files cannot rebuild that state. In the script both checksum files have 0 bytes, because a page is stored only under memory pressure or after 4,096 runs. Until then the state file has the checksums.
The log is a ring, so it has those of the latest writes at most. The change token, which proves the image unchanged since the stop, is in the state file too. The witness and the run directory prove that the log is current, but not the image.
So for a block whose record the ring has dropped, an intact image looks like one that was damaged or restored in place. Only a third copy of the state file could tell them apart.

**Tried.** A script removes the two files. No node served within 25 s in 3 of 3 runs. With one file removed, the pair serves. These two cases of the simulator were not tried:

- A stale superblock mirror outranks the current file beside an empty peer.
- A promotion must be repeated after the catalog gains a volume.

## An accepted image was overwritten without a trace

**How it showed.** A sole node lost its metadata, and got its image back as a new file. Its peer was forcibly promoted. After `volume accept-image`, the resync overwrote the only copy of a flushed write, with no report and an empty quarantine.

**Cause.** Without metadata, an accepted image counted as one that had never held the volume.

**Fix.** If the image would count as the node's own without the acceptance, the new state file has `is_overwrite_permitted`. The resync then reports each differing block that is not zeros, and keeps it as far as the quarantine has room.
The replica stays incomplete. Marking it as restored was rejected, because a forced promotion could then serve a foreign disk.

**Cost.** An accepted disk with unrelated data is now reported too, and can fill the primary's quarantine, as it already did on a node with metadata.

**Tests.** `TestBytesOfAcceptedImageWithoutMetadataAreKeptAndReported`, `TestAcceptedImageWithoutMetadataIsOverwrittenDespiteFullQuarantine`.

**Intended in 0.5.0.** The loss of both copies of a sole node's checkpoint is in class 2 of the [fault model](../../docs/reference/guarantees.md): it needs `promote --force`, and then `repair --accept-loss`, since no checksum is left. `TestPromotedNodeServesUnprovenBlocksOnlyOnceTheyAreAccepted` ("lost checkpoints") in test/recovery has the history, runs both commands and checks the data. The simulator's oracle requires recovery without an operator in class 1.
