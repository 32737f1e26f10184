# L245: two added volumes overlap

**Found by** a model that tested the last fixes. **State:** fixed.

**How it showed.** Two volumes were created while the peer was stopped, on loop devices that overlapped there. The peer accepted both. After a failover, 2,048 of 4,096 flushed blocks failed with `EIO`.

**Cause.** `checkOverlaps` compared a new volume only with those that the node already had, and skipped a node without volumes.

**Fix.** New volumes are compared with each other too. Only the volume's bytes of a device count, so that a rebuild accepts loop devices with an offset and no size limit. Growth is therefore checked as well.
The cost: a peer whose volumes really overlap stays out of sync until a path is corrected or a volume deleted.

**Tests.** `TestPeerRefusesTwoAddedVolumesThatOverlap` and `TestVolumesMayShareUnusedBytesButNotGrowIntoOverlap`.

**What remains.** Volumes that already overlap on a node are not detected at its start.
