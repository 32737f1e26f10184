# S174: writes that a rejoin discards make a valid save stale

**Found by** a model that tested the history of clients. **State:** fixed in 0.5.0.

**How it shows.** The witness is down. Node b is promoted by force, and a VM writes there. The operator stops b and promotes a, where a VM boots and is saved. Node b rejoins with `--discard-local-writes`.
Nothing has written since the save, but after a switchover or a reboot its restore is refused. It is admitted if b wrote nothing, or if the witness was up.

**Cause.** `ForcePromotion` keeps a's promotion term, since a is still the primary in its own record. The rejoin merges b's higher `WrittenTerm`, although those writes are discarded, so `mergeVolumes` marks every earlier stop of a as stale.

**Why it is open.** One fix was considered, and not written: the rejoining node drops its `WrittenTerm`, and marks its stops as stale, which would also fix [L242](L242-discarded-save-is-admitted.md).

- The merge of the two files and the peer's copy takes the maximum, and the files are written in the background. So one old file brings the term back, unless the rejoin waits for both files of every volume.
- The node does not record the term that it had when the branches parted. Dropping the whole value also forgets writes that both branches share, which can admit a stale save as in L237.

**Workaround.** Boot the VM instead of restoring it. After a wrong promotion, rejoin the peer before you save a VM.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). No term decides whether a save is valid, and a rejoining node takes the primary's save ID. Test: `TestDiscardedWritesRefuseNoValidSave` in `test/simulation/attachments`.
