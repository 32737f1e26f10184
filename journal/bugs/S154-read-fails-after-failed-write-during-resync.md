# S154: a read fails after a failed write, while a restored secondary is resynced

**Found by** the simulator (`TestRandomFaults` on ed271ba: seed 91700232, and seed 88104420 with `-min-storage-faults 3`; on b3625e5: seed 60030244, in which the primary's log commits fail; on 99e86d1: seed 80079295 with `-min-storage-faults 3`, and seed 80153132 without it). **State:** see the last paragraph. Until 0.5.0: open. No data is lost.

**How it shows.** A restored secondary is resynced without having been excluded, so the primary has not served alone. A write fails on the primary's full or failing disk, and succeeds on the secondary.
Reads of its blocks then fail, although the primary's copy is intact and no guest saw the write succeed. They succeed again once the primary's disk takes the write, the resync ends or the secondary is lost.

**Cause.** `rankCopy` prefers the local copy to a later unacknowledged write only with `HasServedAlone`. Otherwise the peer's copy is the source, and the local repair fails as the write did.
The fix of [K07](K07-read-block-changes-back.md), 93d997d, then withholds the peer's bytes, since no listed node holds them. Before that commit the read succeeded, and could change back.

**Not done.** Serving the local copy without a verdict lets the resync change the block after a guest has read it.
Preferring the local copy beside any unlisted peer would end the refusal. But that overwrites the later version, without the quarantine, on the evidence of one log that it was never acknowledged.
It needs a check in the recovery model, with rolled-back logs. Neither was implemented.

**Wrong guess.** The first script excluded the secondary before the resync. That read succeeds.

**Test.** `TestReadFailsAfterRefusedWriteDuringResync` shows the failed read and its three ends, and `TestReadFailsAfterFailedLogCommitDuringResync` the same with a healthy image. The oracle does not excuse it, so random seeds can still fail this way.

**Closed in 0.5.0.** Only listed copies decide an open record, so the primary's intact copy is served. The simulator's `TestReadSucceedsAfterRefusedWriteDuringResync` and `TestReadSucceedsAfterFailedLogWriteDuringResync` have the histories.
