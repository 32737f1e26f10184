# O749: a promotion served an outdated replica without a report

**Found by** a model that wrote none of the code, on a9d18a25. **State:** partly fixed.

**How it showed.** One image of a listed node had missed 256 flushed blocks. After an outage the node was promoted, and served their old content. Neither the prompt nor a report said that writes were lost.

**Cause.** `AcceptContent` made an outdated replica current like any other.

**Fix.** A failed image now excludes its node, and the prompt says that it may lack acknowledged writes. It serves the old content after the confirmation, as any excluded node does, and `rejoin` lists the differing ranges. A replica that 0.5.0 has left outdated is known to have missed writes, so its promotion stores an `accepted-loss` report for the volume.

**Not done.** Such a report for each volume of an excluded node. The node cannot know which volumes were written since.

**Test.** `TestPromotionReportsOnlyReplicaThatIsKnownToLackWrites`.

**Open,** since the original script still fails: only the prompt warns of the missed writes, and no report names them.

**Expected failure:** `O749-promotion-serves-missed-blocks-unreported.py` in test/knownbugs.
