# K13: damage that a write replaces is never reported

**Suspected by** the model that wrote [verify](../design/verify.md). **State:** see the last paragraph.

**How it shows.** One copy of a block is damaged, and a guest overwrites the block before a read or a scan reaches it. No data is lost, but promise 7 covers every divergence, and the failing disk stays unnoticed.

**Cause.** A write of a whole block does not read the old content.

**Tried.** A script flips a bit on b, overwrites the block and runs verify. There was no report in 3 of 3 runs. The control omits the write, and gets one.

**Why no stored evidence helps.** A write over a damaged block and the same write over an intact one leave identical images, tables and logs, and only the first needs a report.
The difference exists only in the old content, so each node would have to read and check every block before it overwrites it. That adds a read to each write, and still misses damage between the two. It was not tried.

**An assumption:** a divergence is reported if it lasts until a read or a scan. The copies are equal again, and nothing is lost. Test: `TestDamageThatWriteReplacesLeavesEqualCopiesAndNoReport`.

**Open.** The narrower promise is not a fix. A guest's write would need a read before it, but a replay or a resync could compare first.

**Expected failure in 0.6.0:** `TestExpectedFailureK13` in test/simulation.
