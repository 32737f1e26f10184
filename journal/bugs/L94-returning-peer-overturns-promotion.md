# A returning primary overturned a correct forced promotion

**Found by** a model that tested the fixes of L38 and L39, which had caused it.

**How it showed.** The sole node a died, and b was forced without the witness. When a's daemon returned before the link did, it renewed its lease and served old data, and b stopped as `diverged`.

**Cause.** An unwritten promotion yielded to every node that served, and waited for 10 s before it replaced the dead node's lease. Nothing told a peer that had never been down from one that had returned.

**Fix.** The hello and the lease say for how long the process has served. If it began after the promotion took effect, the operator's word was true, and the promotion prevails:
the returning node adopts it from the hello, or the promoted node replaces the lease at once. That node still holds requests from the first renewal that it sees until its swap succeeds,
so a slow witness gives no second writer. A peer with a promotion that may be the later one is treated as before.

**Cost.** The promoted node pauses for about two reads and a swap.

**What remains.** The returning node serves until it learns of the promotion, as in 0.3.0. A peer that ran unseen beside the promoted node, and then restarts its daemon, counts as returning:
it becomes `diverged`, and keeps its data. The ages ignore the delay of a hello or renewal, so a peer that first served that shortly before the promotion may count as returning too.
If the peer returns within one read interval of the promotion, reads cannot order the two: the promoted node holds requests until a hello does.

**Tests.** `TestPromotionOutlastsReturningPrimary` in the simulator, `internal/membership/returning_peer_test.go`, and `NO_PRECEDENCE` in `spec/promotion`. L104 to L107 were found in this fix.

**Wrong guess.** The model's new property first had no exception for a peer whose record at the witness is already above the promotion, and failed.
The promoted node first withdrew whenever its reads could not prove that it was the earlier one. One fresh seed in 40 showed that, with a peer that returned after 1 s.
