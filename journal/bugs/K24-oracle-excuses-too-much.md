# K24: the simulator's oracle excuses too much

**Suspected by** a model that reviewed the checkers ([fourth and fifth reviews](../design/checker-review.md)). **State:** narrowed.

**How it shows.** These excuses could hide a fault of the product:

- `noteAcceptedImage` lets damage to any volume's log excuse the refusal of an image.
- `leavesNoLaterState` knows the peer's syncs, but ignores a later record on the peer.
- Any power loss clears `isEmpty`. It was also found to allow `unverified` on unmarked blocks.
- `mayBeInQuarantine` is true while either node is down.
- The outage test allows `unverified` on any written block.

**Cause.** Each condition is wider than the history that it was written for.

**Fix.**

| Excuse | Now |
|---|---|
| A refused image | Only damage to that volume's own log counts |
| `leavesNoLaterState` | A peer that has stored its exclusion by the restored node exposes the restore, if the pair was in sync after the backup. Other later records do not show that the node has lost anything |
| `unverified` after a power loss | Gone with [L68's fix](L68-damage-served-as-unlisted-write.md), which removed that case from rule 2. "false report of unverified" in `TestOracleFindsEachViolation` checks it |
| A missing quarantine | Only a full or failing disk excuses it, or a copy whose read has just failed. The first narrowing lacked the latter, and seed 2081 needed it |
| The outage test | `unverified` needs copies that differ, or one that the power loss has changed |

**Test.** "no record explains" in `TestOracleFindsEachViolation`, with one node down. No fault was planted for the first two rows. The narrower rules have found no fault of the product.

**Later excuses** were narrowed too: `unverified` after a promotion to the volumes whose files the node had lost, the accepted loss of a whole volume to a peer that had lost metadata as well,
and that of holes to those that the operator has released. `hasLackedChecksums` still lasts for the whole run.
