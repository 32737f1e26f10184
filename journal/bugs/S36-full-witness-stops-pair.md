# With a full witness, a restart of the secondary stopped the pair

**Found by** two models, which tested membership and checked clients' histories.

**How it showed.** After the secondary's restart the nodes refused to connect until `fleet reclaim-space`, because the primary had to "learn the outcome of a swap".

**Cause.** Reads succeeded, so the primary sent an exclusion. Only a later record ended a pending swap, even after the witness had refused it.

**Fix.** If the witness has refused the only attempt, and a later read shows the old record in the same incarnation, the swap is withdrawn. The next exclusion waits for 2 s, in which the peer can connect.
`switchover` is refused while the witness refuses writes.

**Wrong guess.** etcd's "no space" error looks definite, but its quota applier also returns it for a transaction that it has applied. Hence the read.

**Cost.** While the peer is away and the witness is full, the primary repeats the exclusion every 2 s.

**Tests.** `TestRefusedSwapIsWithdrawnAfterRead`, `TestRefusedSwapMayHaveTakenEffect` and `TestSwapStaysPendingAfterEarlierTimeout` in `internal/membership`. Only the finder's script raises the alarm under a real pair.
