# S74: The check of a growth could not be interrupted

**Found by** a model that tested the fix of L62, which had added the check.

**Symptom.** A restart of the primary during `volume resize` stopped every volume for 30 s, and caused a failover. Ctrl-C had no effect.

**Cause.** `checkGrowth` read the whole added range under the catalog's lock, for which a stop and a new connection wait.

**Fix.** The read fails after a cancellation, a stop or a change of the connection. The primary passes the first two on to the secondary. Cost: the command must then be repeated.

**Test.** `TestCancellationInterruptsGrowthCheck` and `TestStopInterruptsGrowthCheck`.

**What remains.** The read shows no progress. If the connection ends while the secondary reads, the primary keeps the growth, and the secondary repeats the read before it rejoins.
