# S147: a node refused its own backup of a rewritten volume

**Found by** a model that tested the fixes of the probe and the hooks. The later fixes of [L57](L57-unrelated-file-beside-copied-metadata.md) had caused it. **State:** fixed.

**How it showed.** A guest rewrote a whole volume of 196 MiB, and the node's data directory was then restored without a reboot. The node did not start until `volume accept-image`.

**Cause.** The run directory repaired the restored log, whose replay replaced every checksum. The image then looked like an unrelated file that the quarantine cannot keep.

**Fix.** Before it replays a repaired log, the node samples the restored table and the log's writes. An image that has one of these checksums at its block is the volume's. An unrelated file has none, and is still refused or saved.

**Cost.** A few more reads at such a start. An image that the sample misses is treated as before.

**Test.** `TestRestoreOfLargeRewrittenVolumeNeedsNoOperator`.
