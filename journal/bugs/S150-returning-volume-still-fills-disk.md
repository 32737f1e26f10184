# S150: a returning volume still filled the disk

**Found by** a model that tested the fixes of the catalog. **State:** fixed.

**How it showed.** After a forced promotion, the copy of a volume filled the promoted node's disk, and writes to another volume failed.

**Cause.** The second fix of S68 skipped every volume that the node listed or had a file for, such as an interrupted import. It also counted a device of the peer as empty.

**Fix.** Every volume that the node will copy counts with the peer's allocation, less its own. A device counts with the volume's size.

**Cost.** A volume on a mostly empty device needs room for its whole size. Discarding a volume that the node lists as unfinished takes two deletions, since the first removes only the unfinished one.

**What remains.** The check is not repeated for a copy that has begun, and guests can use the space up meanwhile.

**Tests.** `TestUnfinishedVolumeMustFitToReturn` and `TestVolumeOnDeviceOfPeerMustFitToReturn`.
