# An earlier forced promotion displaced a later one

**Found by** a model that tested membership.

**How it showed.** With the witness down, the operator forced the wrong node b, stopped it, and forced a, as the runbook says. When b started again,
it became the primary and served old data, and `status` advised discarding a's writes.

**Cause.** Records were ordered only by term. From equal terms, b's forced term is always above a's. A restarted process also served at once under its stored promotion.

**Fix** (`internal/membership/promotion.go`). Before a record is adopted, the hellos or the witness's record decide between rival promotions. The node that serves raises its term above
the other's, so terms still only grow. The other withdraws, and is `diverged`. If neither serves and neither knew of the other, both withdraw. A new process with an unwritten promotion
first looks for its peer and asks the witness. For a node whose own promotion has lost, `status` says that each side may hold unique writes, and leaves the choice to the operator.

**Cost.** A daemon restart under an unwritten promotion pauses guests for 2 to 6 s. Two promotions that meet while neither serves need another `promote --force`.

**Later.** The wrong node still served if it started while the right one was down and the witness had neither promotion. To that node, this equals a restart after a right promotion,
so it now waits in both cases, if it was down for 4 s (`TestUnwrittenPromotionLapsesInOutage`). The histories of [L107](L107-earlier-promotion-of-returning-peer.md) have replaced the order described here.

**Tests.** `TestLaterPromotionOutlastsReturnOfWrongNode` in the simulator, `internal/membership/promotion_test.go`, and the model in `spec/promotion`.

**Failed attempts.** A serving node first outranked every higher record at the witness. The late swap of a node that had already yielded then left both up to date, which an existing test showed.
The rule for two stopped nodes first assumed that both process the same hellos. One seed in 40 lost one of them, and the other node then served.

**Found later.** `rejoin` on a node that had withdrawn, but not yet adopted the winner's record, succeeded without a lasting effect. It is now refused (`TestPromotedNodeYieldsToLeaseHolder`).
`status` took an unwritten promotion for a witness that had lost data (`TestUnwrittenPromotionIsNotReportedAsWitnessLoss`). See also L94 and L95.
