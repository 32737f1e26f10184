# K04: the loss of a node after an outage failed reads of undamaged blocks

**Suspected by** the model that measured [the recovery after an outage](../design/recovery-checks.md).

**How it showed.** After both nodes lose power, the pair is in sync and can fail over while it still compares the marked regions, for an estimated 8 to 16 h at 4 TB. If a node was lost meanwhile, reads of some recently written blocks failed on the survivor.

**Cause.** A write that no log listed was accepted only if both copies could be read.

**Fix and cost.** Those of [L68](L68-damage-served-as-unlisted-write.md): each node's own log lists every write in its image, so the resync decides them before the pair is in sync.

**Tests.** The history "The survivor of that outage serves the write". The oracle and the campaign's `power-loss-everywhere-and-kill` no longer allow `no-good-copy` there.
The first script wrote to both stopped images in place of such a write. No write leaves that state any more, so its reads must fail.

**Later find.** A tester showed that the bug remains for a pair that is upgraded from 0.3.0 right after an outage, until the marked regions are compared. That release has left no record of the write, so nothing tells it from damage.

**Expected failure.** `K04-node-lost-after-outage-and-upgrade.py` gets EIO after that upgrade. Without the upgrade, the block is served.

**Independent review: the argument holds.** In one history 0.3.0 has applied a write without a durable record, and the block should be served. In the other a guest has written another block of the region, and damage puts the same bytes into this one.
The survivor has the same image, mark, table and log in both. It fails the read and overwrites nothing, and decides again when its peer returns. Delaying in-sync until the comparison ends would stop every volume of the survivor instead.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) refuses a crashed directory, so the earlier release first compares its marked regions, and no converted pair has any. Tests: the crashed states of `TestArchivesUpgradeWhole` in test/upgrade, and `TestCrashedDirectoriesAreRefused`.
