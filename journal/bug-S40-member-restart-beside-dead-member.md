# A witness member's restart beside an unresponsive one outlasted the leases

**Found by** a model that tested membership.

**How it showed.** With one member unresponsive, a restart of a second took 12 to 17 s, which led to S39.

**Cause.** Each attempt to inherit the ID first waited 2 s for barriers, which cannot commit without a second running member. The inheritance timeout began only after the first attempt, and the revocation waited for the dead member too.

**Fix.** A starting member asks for barriers only if a quorum of the others answers. The timeout includes the first attempt, and the revocation ends at a quorum. The rule for an ID is unchanged.
The finder's script then measured 6.5 s on a busy machine, against 8 to 9 s that are left of a lease. It has no cost.

**Test.** `TestStartBesideUnresponsiveMemberAwaitsNoBarrier`.
