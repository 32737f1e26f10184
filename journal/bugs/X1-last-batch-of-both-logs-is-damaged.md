# X1: damage to the last batch of both logs loses a flushed write

**Found by** a model that wrote none of the code, by reading [the log's design](../design/node-log.md). **State:** open. The fault model lists it as an assumption, but 0.4.0 did not need that.

**How it shows.** Both nodes lose power within 10 ms of logging a small write, and the last batch of both logs is damaged. The write is lost without a report, even if it was flushed.

**Cause.** A flush waits only for the batch with the payload. Damage to a log's last batch looks like a torn end.

**Proposed fix.** Let a flush wait for one later batch, or for the write-back. That costs one disk operation for each flush.

**Expected failure in 0.6.0:** `TestExpectedFailureX1` in test/simulation.
