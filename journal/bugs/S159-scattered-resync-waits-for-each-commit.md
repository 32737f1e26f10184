# S159: a scattered resync waited for one log commit after another

**Found by** a model that tested the fixes of the recovery. **State:** fixed. It came with the fix of [L210](L210-promotion-after-interrupted-resync.md), and was never released.

**How it showed.** With 2 ms for a write of metadata, a resync of every second block took 16 to 24 s instead of 2 to 7 s. With 10 ms it had not ended after 100 s.

**Cause.** Each copy waits for its durable record, and the up to 16 copies of a chunk ran one after another.

**Fix.** The copies that only give the peer a missed write run together, and so share a commit. Repairs and all other plans still run in turn.

**Test.** `TestScatteredBlocksOfAResyncShareTheirLogCommits`.
