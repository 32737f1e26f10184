# O117: `volume complete` dropped the announcement of an interrupted repair

**Found by** a model that tested the fixes of the core. **State:** fixed. It was a gap in the fix of [O110](O110-interrupted-repair-is-not-announced.md).

**How it showed.** After a crash in a repair, `volume complete` ran. The node then never logged that report, nor passed it to `on_divergence`.

**Cause.** The command's reporter took the report for announced, although the command has neither the node's log nor its hooks.

**Fix.** An offline command leaves provisional reports unannounced, so the next start announces them.

**Test.** `TestOfflineCommandLeavesProvisionalReportUnannounced` failed before the fix. The finder's script exits with 0.
