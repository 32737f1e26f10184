# S81: witness restart during wait

**Found by** a model that tested the fixes of forced promotions and hooks. **State:** open. No fix has been tried.

**How it shows.** A witness restart within 10 s after a forced promotion has replaced the peer's lease leaves no node serving until `rejoin`.

**Cause,** from reading the code. The fix of L104 caused it: `observeLease` in `membership/lease.go` returns before it sets `HasHeldLease`, so the node neither renews nor confirms its record. That fix stays, since its bug gave two writers.

**Next step.** Hold and renew the lease during the wait, and withhold only the permission to serve.

**Test.** The expected failure `S81-witness-restart-during-wait-stops-pair.py` in `test/knownbugs/scripts`.
