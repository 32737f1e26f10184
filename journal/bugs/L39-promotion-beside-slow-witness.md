# A forced promotion was accepted beside a serving node

**Found by** a model that tested membership.

**How it showed.** With witness replies of 2 to 3.5 s, `promote --force` succeeded on the excluded node while its peer served alone. Both then acknowledged writes without end.

**Cause.** The command watched for a fixed time, and too few reads counted as no sign of life. The promoted node's swap then always lost against the peer's renewals, and it needed no lease meanwhile.

**Fix.** The watch ends on reads, not on time: one that began 10 s after the last change of the other's lease was seen, or failures for 10 s. Otherwise the command is refused.
A promoted node writes its record only after that lease has expired. It holds requests after one renewal, and withdraws its promotion after a second.
One is not enough, because the last swap of a dead process can take effect late.

**Cost.** The command takes up to about 15 s instead of 4 to 8 s, if the peer has just died or the witness has just become unreachable.

**What remains.** A node that reaches neither its peer nor the witness cannot see that the peer serves. Both write until it reaches either.

**Tests.** `TestPromotionIsRefusedBesideSlowRenewals` and `TestPromotedNodeYieldsToLeaseHolder` in the simulator, `TestOnlyReadsRuleOutOtherServer` and `TestPromotionStopsBesideLiveLease`
in `internal/membership`, and the model in `spec/promotion`.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). A promotion is a swap at the witness, after the lease has expired. Tests: `TestPromotionIsRefusedWithoutWitness`, `TestPromotionIsRefusedBesideSlowRenewals` and `TestPromotionOutwaitsLease`.
