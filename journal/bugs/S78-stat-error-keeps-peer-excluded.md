# S78: One failed lookup kept the peer excluded

**Found by** a model that tested the fix of [L101](L101-removal-after-stat-error.md), which had brought it back.

**Symptom.** A volume was deleted and created again while the peer was away. At the rejoin one `stat` of the old image failed. The pair stayed degraded,
and the peer's log advised repeating the deletion, which would have deleted the new volume.

**Cause.** A removal without a change token waited for the operator, although the new volume needed the path.

**Fix.** If a volume that the other node has created needs the path, the file is renamed to `NAME.img.ID.kept`. The log no longer advises a deletion.

**Cost.** The renamed file takes space until the operator removes it. Only the log names it.

**Test.** `TestStatErrorDoesNotBlockPeersVolumeWithReusedName`.
