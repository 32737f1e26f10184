# O29: a report outlived its deleted volume

**Found by** a model that tested the disks.

**How it showed.** A volume was deleted during a scan, and left an unrepaired report that no command cleared.

**Cause.** The deletion resolved the reports before it closed the volume, so the chunks in flight added later ones.

**Fix.** It resolves them after the volume is closed. It costs nothing.

**Test.** `TestDeletionDuringScanLeavesNoUnrepairedReport` in `test/simulation`. Its first version passed without the fix: it damaged every block,
so each chunk had one report, which the lost link suppressed. It needs several reports in one chunk.
