# L242: a save from the branch that a rejoin discards is admitted

**Found by** a model that tested the history of clients. **State:** fixed in 0.5.0.

**How it shows.** Node b is promoted by force by mistake, and a VM writes there and is saved. The operator promotes a, and rejoins b with `--discard-local-writes`.
The save is then admitted on a, although the volume no longer has the content that the guest knows, and the guest writes into the kept branch. One write on a before the restore makes it refused, if the witness was up at the promotions.

**Cause.** A rejoin changes the volume without a client's write, so nothing marks b's stops as stale. As in [S174](S174-discarded-writes-refuse-valid-save.md), the merge of the histories treats the discarded branch as real.

**Why it is open.** One fix was considered, and not written: the rejoining node marks its stops as stale. Its history also holds the stops from before the branches parted, and those of volumes that neither branch wrote.
A stale mark is never cleared, so this would refuse valid saves. A fix must select the stops that follow a discarded write, and store the marks before the rejoin proceeds.

**Workaround.** Before `rejoin --discard-local-writes`, delete the saves that were made on that node since the promotion.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). A forced promotion clears the save ID, and a rejoining node takes the primary's. Test: `TestSaveOfADiscardedHistoryIsRefused` in `test/simulation/attachments`.
