# L1033: a damaged key revived a pair's previous record

**Fixed.** Suspected in the fix of [L805](L805-damaged-witness-admits-excluded-node.md), and then reproduced by a model that wrote none of the code.

A bit flipped in the key of a record's latest revision, and that member restarted. etcd filed the revision under the damaged key, and answered with the previous record, which said in sync. The excluded node took over, and served 64 of 64 flushed blocks in their old version.

**Fix:** a value's checksum covers its key, and a starting member checks every stored revision of every record before it answers. With a damaged one it exits.
Members refuse to store an invalid record, since one pair could otherwise keep them all from starting.

**Options that lost:**

- etcd's initial corruption check skips the comparison if the members have compacted differently, and does nothing for a single member.
- A node could accept a new record only once a majority of the members returns it. That covers any damage to one member, but a node that reaches only one member could then change nothing.

**What remains (L1034),** by reading only: one member's database still decides a swap. So the members can come to differ through damage that the checksums do not see: to etcd's revision numbers, to a record of 0.5.0, or to memory for the duration of one swap. Only the second option covers those.

**Test:** `TestMemberWithDamagedKeyDoesNotStart`, which fails without the fix.
