# S158: a restored backup of a running node is refused

**Found by** a model that tested the fixes of undecided ranges and hooks. **State:** see the last paragraph.

**How it shows.** 200 MiB are written, the data directory of the running secondary is copied, and they are rewritten. After a restore without a reboot, the node refuses to start: "the volume's checksums are lost". 0.3.0 catches up.

**Cause.** A trace shows that the restored log has a gap, and that the run directory's tail does not continue it. So no entry is replayed, and the log does not count as rolled back, which the fix of
[S147](S147-restored-rewritten-volume-is-refused.md) needs. `MayHoldVolume` finds no block that matches the table, and gives up after 192 MiB.

**Tried.** After a gap, `SampleLog` took the checksums of the entries before it, and `ConfirmImage` returned `ErrUnusableLog` if the image matched one. The finder's history then passed, in one run.
An unrelated file matches none, so [L57](L57-unrelated-file-beside-copied-metadata.md) should stay fixed. The change was not kept: two Go tests of this history passed without it too, and no time remained to find the difference and run the simulator.

**The refusal is the intended result** of [the rule of identity](../design/image-identity.md), for every restore file by file. One `accept-image` ends it, without a restart. Test: `TestFileByFileRestoreNeedsOneCommand`.
