# S1162: one guest's discards delay the peer's exclusion, and every volume gets errors

**Found by** a model that wrote none of the code. **State:** open. No data is lost. It also showed before the zeroings had a budget.

**How it shows.** One volume has 24 discards in flight that take the primary 25 s, with 12 ms for each `fallocate`. The secondary is stopped or killed, and the witness is reachable.
A write to another volume waits 15 s, and fails with `EIO`: 6 of 6 runs, against 0.25 s without the discards. Without any injected delay, one zeroing of 1 GiB on tmpfs held the other volume for 1.2 s.
In one run each, `switchover --role-only` stalled the other volume for 13 s and failed, and a stop of the primary took 27 s.

**Cause.** `syncForFailover` disconnects every volume before the exclusion, and that waits for the volume's started disk operations. `zeroInSteps` cannot be cancelled.

**Not tried.** End a started zeroing at its next step once its attempt is void, and leave its record open.

**Expected failure.** `TestExpectedFailureS1162`.
