# K19: a volume without space for its metadata may stop all volumes

**Suspected by** the models that designed [the metadata's reserve](../design/unchecked-images.md) and [the payload log](../design/payload-log.md). **State:** suspected, and not reproduced.

**How it shows.** A volume whose checksum tables do not fit in the data directory is accepted with a warning. Once its reserve is used up, all volumes are expected to stop, as they did before the reserve existed. Separately, one failed write-back at a readmission moves the primary role, which restarts every VM.

**Cause.** The node reserves what fits, and does not refuse the volume. A node that is in sync gives up its disk at the first failed write.

**Tried.** A volume of 100 GiB was adopted beside data directories of 32 MiB, which succeeded with the warning. Neither 25,600 scattered writes, nor 1 GiB or 4 GiB of sequential writes with the directories filled, stopped it or a second volume.
Millions of scattered writes were not tried, and neither was the failed write-back.

**A fix that was undone.** `create`, `adopt` and `resize` refused a volume whose largest possible metadata did not fit. That refused the set-up of S16, whose volumes keep running on a part of the reserve, for a failure that nobody has shown.

**The first part is closed in 0.5.0.** A volume whose metadata does not fit is refused: `TestNamedVolumeNeedsSpaceForItsMetadata`. The failed write at a readmission was not tried.

**The second part is closed too.** A write that fails on the primary after the end of a resync [outdates its replica](../design/one-failed-image.md), and moves no role: `TestReadSucceedsAfterFailedWritesBeforeReadmission` and `TestFailedWriteStaysDirtyAfterSwitchover`.
