# L144: a false `checksum-mismatch` after a checkpoint has passed an unfinished repair

**Found by** the simulator (`TestRandomFaults`, seed 908026670, on a tree shortly before the fix of L154). Later changes have shifted that seed's timing. **State:** fixed. It was not reproduced on the real programs.

**How it shows.** A resync records the repair of a block on the primary, whose disk fails some writes and then hangs. Both nodes lose power before the repair reaches the image.
The next resync copies the block correctly, but reports the primary's intact earlier version as damage.

**Cause.** The primary had an uncertain version of the repair at a position just below both nodes' checkpoint, so `applyCheckpoints` took it for a write that the node had synced.
A checkpoint waited for the guests' writes up to its position, but not for repairs. So did a flush, on both nodes.

**Fix.** Each node starts the sync of a flush or a checkpoint only once its repairs up to that position have ended.

**Rejected.** If `applyCheckpoints` skipped repairs, a synced one whose result a power loss has erased would leave two claims without an order.

**Cost.** During a resync or a repair, a flush waits for the copies that were in flight before it, and for up to 1 ms more. Each flush scans the records since the last checkpoint.

**A wrong guess.** The first test cut the power of both nodes at its start. They then serve only after the repair, so its report was a true one.

**Test.** `TestCheckpointAwaitsRepairInFlight`, with either node as the target.
