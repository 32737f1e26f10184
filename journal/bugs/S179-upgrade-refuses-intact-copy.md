# S179: the upgrade refuses the peer's intact copy of a block that a sole node had rejected

**Found by** a model that tested the fixes of the upgrade. It is the cost of the fix of [L230](L230-upgrade-withholds-logged-write.md). **State:** see the last paragraph. Until 0.5.0: open. Both copies are kept.

**How it shows.** A sole node of 0.3.0 finds damage in blocks that it has not written alone, and is stopped cleanly. Both nodes are upgraded, and the peer returns with intact copies. Reads of those blocks keep failing.
The guest need not have read them, apparently since 0.3.0 scans the image after one bad read.
`repair --source` with the peer's name and `--accept-loss` restores them, although it says that neither node holds the latest write. Naming the former sole node would choose the damage.

**Cause.** `markLegacySums` counts every dirty and rejected block as written, so its CRC32C proves no copy of the excluded node.
The older formats do not say whether a write preceded the rejection. Damage alone, for which the peer's copy is current, leaves the same sets and checksum as damage after a write with an equal CRC32C, for which that copy is stale.

**No fix was tried.** L230's fix is kept, since serving stale data was worse. The finder's idea is now an upgrade step, which avoids the bug but does not fix it: let the peer return, and end `no-good-copy` reports, before upgrading.

**Expected failure.** `S179-upgrade-refuses-intact-copy.py`. Its control follows that step.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) refuses a listed node with a rejected block, so the earlier release first repairs it from the peer. `TestConversionOfFormat3WaitsForRepairFromPeer` in test/upgrade has the history.
