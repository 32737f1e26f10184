# K11: another volume's bytes, or damage, are served after an outage

**Suspected by** the model that reduced recovery to [two accepted cases](two-accepted-cases.md). **State:** open.

**How it shows.** Both nodes lose power, and two volumes' contents are exchanged in place on both. Each volume then serves the other's bytes. Damage to both copies of a block with an unflushed write is served too. Both are reported as `unverified`.

**Cause.** Content that matches no checksum stands in a marked region, or under a write that is not known to be durable. This is inherent limit 3.

**Tried.** One script exchanges 64 blocks, and all 64 were served in 3 of 3 runs. Another flips a bit in both copies of an unflushed write, and the block was served in 3 of 3. Both controls pass.
After a crash of both daemons without a power loss, that damaged block was not served, in 4 of 4 runs.
