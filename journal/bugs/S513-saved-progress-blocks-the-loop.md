# S513: saving a resync's progress occupied a volume's loop

**Found by** `TestPairWithLargeDirtySetRejoins`, once the last fix of [L511](L511-stale-state-undoes-readmission.md) had shifted its timing. **State:** fixed.

`SaveProgress` removed all compared runs from the dirty set in one turn. With 50,000 scattered blocks, one turn took 68 ms, against the simulator's limit of 50. Stacks sampled in that turn showed `ClearDirty`.

It now repeats its whole procedure for each 2,048 runs, at the cost of a round trip and a log sync each. The test passes with `-max-turn 25ms`. With 8,192 runs a turn still took 39 ms.
A yield inside the loop was rejected without a trial: the link could fail meanwhile, and the rest of the loop would then clear blocks that the peer has missed.
