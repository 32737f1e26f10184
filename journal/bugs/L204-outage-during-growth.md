# L204: an outage during a growth gave reports for a range that no guest had seen

**Found by** a model that tested real guest file systems.

**How it showed.** Both nodes lost power, or were killed, while they zeroed the added range of used block devices. That range was reported as `undecided` or `unverified`, and the pair could not fail over until a verify after the repeated command.

**Cause.** The comparison after the outage covers the whole size, also above the part that guests see. There the devices' earlier contents differ and have no checksums.

**Fix.** A block above the guests' size is left as it is if the primary's copy is `uninitialized` (see [L205](L205-growth-fills-quarantine.md)) and the peer has no checksum for it either. The repeated command zeroes it on both nodes.

**Rejected.** Skipping the whole hidden range. The zeroing goes on after a reconnection, so a node that has lost a part of it must get that part from its peer. The range may also hold the writes that a forced promotion discards.

**Cost.** None beyond that of L205.

**Tests.** `TestOutageDuringGrowthReportsNothing` and `TestDecideOnGrownRange`.
