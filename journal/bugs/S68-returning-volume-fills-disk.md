# S68: returning volume fills disk

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** After a forced promotion, a returning thick volume that did not fit filled the serving node's disk at each reconnection, and neither node could delete it.

**Cause.** Only commands checked the space, and the serving node did not know the volume until it had allocated it.

**Fix.** A node that serves alone checks the space first, and `status` names the volume. `volume delete` there accepts any returning volume that the node has refused.

**Second fix.** The data of a returning sparse volume could still fill the disk, and fail another volume's writes. The peer now reports what its images have allocated, and the promoted node refuses the returning volumes unless they fit together.

**Cost.** The pair has one copy until the operator frees space or deletes such a volume. The peer's allocation counts in full, even where it holds zeros.

**What remains.** Guests can use the space up between the check and the copy. A volume on a device of the peer counts as empty, unless it is thick. Commands wait while a thick volume is allocated.

**Tests.** `TestRefusedReturningVolumeCanBeDeleted` and `TestReturningSparseVolumesMustFitTogether`. The former expected failure waits for a finished resync or a full disk, and now gets neither. A copy that also accepts the refusal passes, and the pair is in sync after the deletion.
