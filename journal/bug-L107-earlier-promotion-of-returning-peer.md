# A returning peer's earlier promotion overturns a later one (open)

**Found by** a model that tested the fixes of L94 and L95.

**How it shows.** Node a is forced, and the witness holds that, unseen by b. Node a stops. Node b is forced without the witness, and acknowledges writes. Node a starts, and serves.
When b reaches a or the witness, b stops as `diverged`, and a serves old data. Node b keeps its data, and `status` leaves the choice to the operator.

**Cause.** `precedesServer` and `orderWitnessRecord` treat each promotion that b has missed as possibly the later one. Neither the hello nor the witness says when a's was made.

**Why it is open.** Ignoring a promotion of an earlier process would reopen L38, where that one is the later one. An order needs the age of both commands in the hello and the lease,
and a rule by which b outranks a serving node's higher term. Stopping both nodes needs a rule by which a serving node withdraws a written promotion. Neither was tried:
two changes of these rules in a row had caused new bugs, and no time was left to test a third.

**Tests.** Only the finder's script.
