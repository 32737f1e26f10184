# With a full witness, a restart right after a refused exclusion stopped the pair

**Found by** a model that tested the fix of S36.

**How it showed.** The primary got SIGTERM within 100 ms of a refused exclusion. Afterwards no node served until the alarm was cleared.

**Cause.** Only the process that has sent a swap knows that its one attempt was refused. It stopped before the read that withdraws the swap.

**Fix.** A stop first waits for the result of a first attempt, and for the read after a refusal. The rule for a withdrawal is unchanged, and so is its model.

**Cost.** A stop during an exclusion or handover takes up to two more calls to the witness, and at most 10 s more.

**What remains.** After a crash in that interval, the pair waits for `fleet reclaim-space`. The next process cannot tell a refused swap from one that is still on its way.

**Test.** `TestStopAwaitsResultOfRefusedExclusion` in the simulator.
