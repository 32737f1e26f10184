# L742: A growth erased foreign data on an image that was absent

**Found by** a model that wrote none of the code.

**How it showed.** An adopted device held other data beyond its volume, so `volume resize` was refused. While the device's path was missing, the command succeeded, and the data was zeroed at its return.

**Cause.** `checkGrowth` passed an offline volume, since it could not read it. Reading the code showed a second way, which the test then confirmed: a node that had opened no volume, for a missing image or a lost catalog,
opened each one at the peer's larger size without any check. That is the way that remains once a secondary with a missing image stays excluded.

**Fix.** An offline volume does not grow. A volume that a merge opens is checked from the size that its own entry or state has.

**Rejected.** Storing the unchecked range, and checking it when the image returns: a new stored state, for a command that can wait.

**Cost.** No offline volume can grow, even one on the node's own file. That file would have returned too short, and counted as replaced.

**What remains.** A node that has lost a volume's state files, and has missed its growth, creates the volume at the peer's size on the recorded image.

**Tests.** `TestOfflineVolumeDoesNotGrow`, `TestMissedGrowthOfReturningImageErasesNoData`.
