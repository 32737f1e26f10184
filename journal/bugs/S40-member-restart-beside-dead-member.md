# A witness member's restart beside an unresponsive one outlasted the leases

**Found by** a model that tested membership.

**How it showed.** With one member unresponsive, a restart of a second took 12 to 17 s, which led to S39.

**Cause.** Each attempt to inherit the ID first waited 2 s for barriers, which cannot commit without a second running member. The inheritance timeout began only after the first attempt, and the revocation waited for the dead member too.

**Fix.** A starting member asks for barriers only if a quorum of the others answers. The timeout includes the first attempt, and the revocation ends at a quorum. The rule for an ID is unchanged.
The finder's script then measured 6.5 s on a busy machine, against 8 to 9 s that are left of a lease. It has no cost.

**That was not enough.** A later tester saw 12 of 19 runs fail, with outages of 10 to 12 s. A node's read that had failed on both running members waited 5 s for the unresponsive one, and each check of the revoked ID waited 0.5 s for it.
A read now asks the failed members again while it waits. A check ends once too many members lack the ID, and the adoption of a new one once the running members hold it.
In 8 runs each on a busy machine, the outage fell from between 6.2 and 12.1 s to between 4.5 and 5.8 s.

**Test.** `TestStartBesideUnresponsiveMemberAwaitsNoBarrier` and `TestReadBesideUnresponsiveMemberAsksFailedOnesAgain`.
