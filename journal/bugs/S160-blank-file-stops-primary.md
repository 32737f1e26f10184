# S160: a replaced disk that rejoined stopped a primary which had a blank file at a volume's path

**Found by** a model that reran the history checkers and tested the catalog's fixes. **State:** fixed for files in the data directory.

**How it showed.** Only a replaced disk had a volume, and the serving primary had an empty file at that volume's path. When the disk rejoined, the primary became `outdated`, and stopped all volumes.

**Cause.** `listAbsentVolumes` counted any file as a possible image. So the volume joined the merge, its creation accepted the blank file, and the primary lacked the volume's writes.

**Fix.** A blank file in the data directory, without metadata, counts as a missing one. The peer's image is then kept.

**Cost.** The merge reads such a file up to its first byte that is not zero.

**What remains.** A named image is not read, since a blank device can take hours. It counts as a possible image only if the peer's entry has an identity for this node, which has then lost both the entry and the volume's metadata. That case was not tested.

**Test.** `TestOnlyBlankFileCountsAsAbsentImage`.
