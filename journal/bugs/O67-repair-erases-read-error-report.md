# O67: a repair erases the other node's `read-error` report

**Found by** a model that tested the fix of L112.

**How it showed.** Node a could not read a block, whose write b had lost. Once a could read it, the repair reported b, and a's unacknowledged report was gone. Nothing named the failing disk any more.

**Cause.** A later repair removed every unrepaired report of its range, whatever its cause and node.

**Fix.** A superseded `read-error` stays, as repaired, in either order of the two reports.

**Test.** `TestRepairOfOtherNodeKeepsReadError`.
