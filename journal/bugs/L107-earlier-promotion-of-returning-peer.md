# A returning peer's earlier promotion overturned a later one

**Found by** a model that tested the fixes of L94 and L95.

**How it showed.** Node a was forced, and the witness held that, unseen by b. Node a stopped. Node b was forced without the witness, and acknowledged writes. Node a started, and served.
When b reached a or the witness, b stopped as `diverged`, and a served old data.

**Cause.** Nothing said when a promotion was made. Three rounds of rules guessed the order from who served, who knew of whom, and the age of a process.

**Fix.** One function replaces those rules (`History.prevailsOver` in `internal/membership/history.go`). Each node stores when it was promoted and its latest periods of service, and sends that in its hello and its lease.
The latest promotion prevails if the other node was down then, a node that has served ever since before a promotion prevails over it, and otherwise both stop.
The times are on each node's own wall clock, and only differences are compared. `PeerForcedTerm`, the two ages, `inheritServingTime` and the revival of a promotion by its late swap are gone.

**Cost.** Two promotions that both serve now stop both nodes, where the higher term used to win. So does a peer that returns twice, unseen, beside a promoted node.
A wall clock that jumped during a node's outage could misorder the two: see [L191](L191-interrupted-promotion.md#wall-clocks).

**What remains.** A returning node serves under its lease until it learns of the promotion. To it, that history equals one without a promotion.

**Tests.** `internal/membership/history_test.go`, and the rewritten model in `spec/promotion`.

**Rejected on paper.** Letting any valid promotion prevail: a promoted node that dies, and returns a month after its peer has resumed, would serve month-old data.
Stopping both nodes in every conflict: that reopens L38 and L94, which the evidence decides.
Dating the hello by the latest step was tried: a process that was paused during the promotion then seemed to have served through it.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A returning peer has no lease, since the witness holds every promotion. Tests: `TestReturningPrimaryNeverServesBesidePromotedNode`, `TestLaterPromotionOutlastsReturnOfWrongNode` and `TestLaterPromotionPrevails`.
