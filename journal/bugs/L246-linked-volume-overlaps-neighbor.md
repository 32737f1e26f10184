# L246: a volume behind a link overwrites another volume on an overlapping device

**Found by** a model that tested the checks for overlaps. **State:** see the last paragraph.

**How it showed.** Two loop devices lie on one file, and a link at `volumes/first.img` leads to the lower one. Growing that volume, or creating it last, destroyed all 4,096 flushed blocks of the volume on the upper device, on both nodes.

**Cause.** Only new or grown volumes with a named image are checked for overlaps. The fix of L245 limited every device to its volume's size, which admitted the neighbor and so exposed the growth. That part was never released.

**Fix.** A linked device counts whole again, so the neighbor is refused.

**What remains.** A linked volume that is created after its neighbor is not checked. Checking every added volume should fix that, and was not tried.

**Tests.** `TestVolumeInUnusedBytesOfALinkedDeviceIsRefused` failed before the fix. `L246-linked-volume-overlaps-neighbor.py create` is the expected failure.

**Closed** by [the rule of identity](../design/image-identity.md). Every new, grown or replaced image is checked for overlaps, and a new volume refuses a link. Tests: `TestNewVolumeBehindLinkAtDefaultPathIsRefused`, `TestRecordedImageBehindLinkIsUsedButCannotGrowIntoItsNeighbor`, `TestReplacementThatOverlapsAnotherVolumeIsRefused`, `TestDeviceBelowAnotherVolumesFileIsRefused`.
