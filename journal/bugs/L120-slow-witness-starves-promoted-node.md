# A slow witness starved a promoted node

**Found by** a model that tested the fixes of forced promotions and hooks.

**How it showed.** A promoted node needed over 1 s for a round trip to the witness, and the old primary returned with the link down. That one served old data, and the promoted node failed requests.

**Cause.** The promoted node's swap compared the lease, which the old primary renews each second, so it always lost.

**Fix.** A swap that replaces a valid lease compares only the record (`MatchesAnyLease`). It marks the new lease (`HasReplacedLease`), and each process that finds the mark holds requests for 10 s from then on.
So the wait also covers a renewal that the node never saw, and a swap that lands late.

**Cost.** The guests wait for 10 s and one or two round trips, which leaves little of the default `io_hold_timeout` if the witness is slow.

**Tests.** `TestPromotionReplacesLeaseThroughSlowWitness` and `TestPromotedNodeAwaitsExpiryOfReplacedLease` in `internal/membership`.
