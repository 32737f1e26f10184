# S68: returning volume fills disk

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** After a forced promotion, a returning thick volume that did not fit filled the serving node's disk at each reconnection, and neither node could delete it.

**Cause.** Only commands checked the space, and the serving node did not know the volume until it had allocated it.

**Fix.** A node that serves alone checks the space first, and `status` names the volume. `volume delete` there accepts any returning volume that the node has refused.

**What remains.** The data of a returning sparse volume can still fill the disk. That volume is listed, and can be deleted.

**Test.** `TestRefusedReturningVolumeCanBeDeleted`.

**Expected failure.** `S68-returning-sparse-volume-fills-disk.py` returns 320 MiB to a node with 256 MiB, and another volume's write gets ENOSPC. With enough space it succeeds.
