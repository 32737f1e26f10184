# L208: after an outage, a survivor's torn copy replaced the peer's intact write

**Found by** a model that reviewed the checkers, with `TestRandomRepeatedContentBeforePowerLoss`.

**Symptoms.** Both nodes lost power, one could not read a block, and it was then lost for a while. If the survivor's copy was torn, it served that as `unverified`, and later overwrote the peer's intact, acknowledged write.
If the survivor held a good version, and the peer returned with another one that was not the last write, the block stayed `no-good-copy`.

**Causes.** A torn copy got no rejection, so that it could still stand. And the log of the returning peer did not count, because it had been excluded.

**Fix.** A torn copy is rejected too, with a fallback that says so. `undoRejections` restores the evidence from before a rejection from the peer's log, also after its exclusion, since no guest has used the block meanwhile.

**Wrong guess.** The first version kept the fallback after it had restored the table. The rule for a write of one log then let the flushed version replace a later one, which only the decision table caught.

**Cost.** The survivor fails reads of its torn block until the peer returns, and needs `repair --accept-loss` if that disk is gone. It still accepts a torn copy if the unreadable node's log lists no later write.

**Tests.** `TestSurvivorOfOutageWaitsForUnreadableCopy`, all of whose cases failed without the fix, and `TestDecideOnFallbacks`.
