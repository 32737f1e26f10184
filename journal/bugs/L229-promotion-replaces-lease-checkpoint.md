# L229: A forced promotion replaces the only evidence of a recent rollback

**Found by** a model that fixed [L232](L232-divergence-erases-rollback.md), in the simulator. **State:** closed.

**Symptom.** A sole node acknowledges flushed writes, crashes, and has its metadata restored from a backup of about its last second of service. Its peer is promoted by force before it starts again.
The node is then `diverged`, but finds no rollback. Its reports omit the writes that `rejoin` will discard, as in [L233](L233-rolled-back-metadata-hides-discarded-blocks.md).
By reading, the symptoms of L232 and [L234](L234-rolled-back-volume-returns-unreported.md) remain too: if this node is promoted next, its peer's old blocks can replace those writes.

**Cause.** A sole node's checkpoint reaches the witness with each lease, and separately once a second. Until that publication, only the lease exposes the backup, and the promotion replaces the lease.

**The two histories.** In one, the node crashes without a write after the backup. In the other, it renews its lease, writes, crashes, and is restored.
After the promotion, its metadata, its peer and the witness are the same in both, and only a read of the whole image differs. Before the promotion the lease differs, so a fix is possible.

**Considered, not tried.** The promoted node could publish the replaced lease's checkpoint for its peer, before its swap. That adds a witness write to the promotion, and must hold for an emptied or restored witness too.
Treating every diverged node as rolled back would report whole volumes after each forced promotion, and fail reads of intact blocks after a second one. Neither only refuses or waits, so both were left out of the last batch of fixes.

**Test.** The expected failure `L229-promotion-hides-recent-rollback.py`: the reports omit all 100 flushed blocks. With `--control`, the node starts once before the promotion, and reports them.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). The list of discarded blocks comes from a comparison of content, and a rejoining node is no source. Tests: `TestDivergedNodeReportsWritesAfterUnnoticedRollback` and `TestRejoiningNodeIsNoSourceOfRepair`.
