# K16: a pair with intact data waits for an operator

**Suspected by** the models that [swept the simulator's seeds](two-accepted-cases.md) and [reviewed the checkers](checker-review.md). **State:** open.

**How it shows.** A sole node stops cleanly, and loses both state files of a volume. Its image, log and checksums are intact, and its peer returns. No node serves, and `status` asks for `promote --force`.

**Cause.** The loss of both copies of a metadata file counts as a rollback, and the excluded peer is not known to be current.

**Tried.** A script removes the two files. No node served within 25 s in 3 of 3 runs. With one file removed, the pair serves. These three cases of the simulator were not tried:

- A stale superblock mirror outranks the current file beside an empty peer.
- A promotion must be repeated after the catalog gains a volume.
- A node refuses its own restored or torn disk, and `volume accept-image` then overwrites it without keeping or reporting its bytes.
