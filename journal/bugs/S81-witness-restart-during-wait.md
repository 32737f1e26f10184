# A witness restart during the wait for a replaced lease stopped the pair

**Found by** a model that tested the fixes of forced promotions and hooks.

**How it showed.** A witness restart within 10 s after a forced promotion had replaced the peer's lease left no node serving until `rejoin`.

**Cause.** The fix of L104 kept the node from taking up its lease during the wait, so it neither renewed that nor could confirm its record.

**Fix.** The node holds and renews its lease at once, and only the permission to serve waits. The lease itself says that the wait is not over (see L120), so a new process need not guess that. It has no cost.

**Test.** `TestWitnessRestartDuringWaitForReplacedLease` in `internal/membership`.
