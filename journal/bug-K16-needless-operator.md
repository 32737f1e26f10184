# K16: a pair with intact data waits for an operator

**Suspected by** the models that [swept the simulator's seeds](two-accepted-cases.md) and [reviewed the checkers](checker-review.md). **State:** open.

**How it shows.** A sole node stops cleanly, and loses both state files of a volume. Its image, log and checksums are intact, and its peer returns. No node serves, and `status` asks for `promote --force`.

**Cause.** The loss of both copies of a metadata file counts as a rollback, and the excluded peer is not known to be current.

**Examined.** A state file holds the log's identity and start, the block sets, and the summary of the checksum table. Without it, nothing shows which blocks were rejected or which pages of the table are current.
So intact files look like those of a volume whose image and table were restored, while the peer lacks the sole node's writes. Serving them on the image's word was rejected. Rebuilding that state from the remaining files was not tried.

**Tried.** A script removes the two files. No node served within 25 s in 3 of 3 runs. With one file removed, the pair serves. These three cases of the simulator were not tried:

- A stale superblock mirror outranks the current file beside an empty peer.
- A promotion must be repeated after the catalog gains a volume.
- A node refuses its own restored or torn disk, and `volume accept-image` then overwrites it without keeping or reporting its bytes.
