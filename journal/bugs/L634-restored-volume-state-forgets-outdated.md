# L634: restored state files forgot a failed image

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** The state files of a node were restored from before its image failed. It took over, and its old blocks overwrote the only current copy.

**Cause.** Only those files said that the replica was outdated, and the witness listed its node.

**Fix.** [The outdated replica is gone](../design/no-outdated-replica.md), which has the cost. The witness now holds that fact. In a directory of 0.5.0, a missed write in the log beside a current state makes the replica rolled back.

**Test.** `TestNodeThatHasMissedWriteNeverServes`, and `TestOpenDerivesConditionOfOutdatedReplica` with the fault point `log-contradicts-condition`.

**The finder's script.** It and its control pass unchanged.
