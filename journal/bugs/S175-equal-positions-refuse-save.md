# S175: an older stop with equal queue positions refuses a valid save

**Found by** a model that tested the history of clients. **State:** fixed in 0.5.0.

**How it shows.** A VM boots on one node, writes once and ends. After a switchover it boots on the other, writes once and is saved. After a switchover back, the restore is refused, although nothing has written since the save.
It needs equal request counts, as from an idle data disk or a deterministic boot.

**Cause.** `CheckQueueStart` refuses if any stop in the node's own record has the same queue positions. That check ignores the marker, and the history, which has the save's stop as not stale.

**No fix was tried.** The finder's diagnosis suggests letting the history's match by marker take precedence. That must not admit the stale saves of [L151](L151-stale-save-matches-later-stop.md).

**Expected failure.** `S175-equal-positions-refuse-save.py`. Its control writes once more before the save.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). Nothing compares positions. Test: `TestSaveIsValidOnANodeWhereAVMHasMadeTheSameRequests` in `test/simulation/attachments`.
