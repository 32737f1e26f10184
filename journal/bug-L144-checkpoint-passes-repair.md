# L144: a false `checksum-mismatch` after a checkpoint has passed an unfinished repair

**Found by** the simulator (`TestRandomFaults`, seed 908026670, on a tree shortly before the fix of L154). Later changes have shifted that seed's timing. **State:** open. It was not reproduced on the real programs.

**How it shows.** A resync records the repair of a block on the primary, whose disk fails some writes and then hangs. Both nodes lose power before the repair reaches the image.
The next resync copies the block correctly, but reports the primary's intact earlier version as damage.

**Cause.** The primary had an uncertain version of the repair at a position just below both nodes' checkpoint, so `applyCheckpoints` took it for a write that the node had synced.
By reading, a checkpoint waits for the guests' writes up to its position, but not for repairs.

**Tried.** Nothing yet. Either the checkpoint must wait for those repairs, or a version must tell that it is one.
