# A half-copied volume returned as a mixture of two instants

**Found by** a model that tested the fix of L100.

**How it showed.** Node b copied part of a volume and stopped. Node a overwrote the volume alone and died, and b was promoted. At the rejoin, the blocks that b had copied replaced a's later writes, without a report of their own.

**Cause.** The promotion left an incomplete replica as it was. Only its uncopied blocks were outdated, so the copied ones counted as the promoted node's content.

**Fix.** The promotion syncs such a replica, and adds all its blocks to the set `accepted`. When it meets a peer that has the whole volume, it marks that set as outdated. Beside a blank peer, the copied blocks stay readable.
A guest's write leaves the set, so a later connection does not undo it.

**Cost.** The rejoin copies the whole volume again. Blocks that a blank peer receives from such a copy may be reported as `unverified`.

**Rejected,** by reasoning. Marking everything as outdated at the promotion loses the copied blocks if the peer's disk is lost. Marking at each rejoin would undo the guests' writes to a returning volume if the peer is rolled back.

**Second fix.** A node that is listed alone keeps its copied blocks at a further promotion, since they may hold writes that are durable only there. If the peer was itself promoted in between, and wrote to that volume, the rejoin still mixed the two.
Each replica now stores the position of its latest write without the peer. If that is not before the era of the last connection, the promoted node discards its unfinished copy, takes the peer's whole version, and reports the volume as `accepted-loss`.

**Its cost.** Writes to the unfinished copy survive only as far as the peer had them when it was promoted.

**Wrong guess.** The first attempt looked for the uncopied blocks in a set `outdated`, which is a state of the whole volume. It reported a loss at every return, which the second of the new tests showed.

**Tests.** `TestUnfinishedFirstCopyOverwritesNoLaterWriteOfPeer`, `TestUnfinishedFirstCopyStaysReadableIfPeerIsBlank`, and the two in `alternating_promotions_test.go`, all in the simulator.
