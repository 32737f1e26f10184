# L231: a repeated promotion hid the blocks that a rejoin discards

**Found by** a model that checked histories against the promises. **State:** fixed. It was never released.

**How it showed.** A restored node was promoted by force, restarted, and promoted again, as [L191](L191-interrupted-promotion.md) requires. Its diverged peer held the only copy of 1,024 flushed blocks, but `verify report` was empty, and the rejoin destroyed them.

**Cause.** The first promotion clears the node's defect and raises its checkpoint number. The second kept the first one's `forced_checkpoint` only if the node served, and otherwise stored the raised number, which tells the peer that nothing is missing.

**Fix.** Until the rejoin, a further promotion keeps that number or lowers it to 0.

**Test.** `TestRepeatedPromotionKeepsItsFirstCheckpoint` failed before the fix. The finder's script exits with 0 in its variants `reboot` and `restart`.
