# S76: sole adoption fills quarantine

**Found by** a model that tested the fixes of adoption and restarts. **State:** fixed.

**How it showed.** An adoption while the peer was away later filled the quarantine with the earlier content of the peer's disk. So did a creation on a used device.

**Cause.** A non-blank image without metadata counted as one that may hold the volume's writes, so each of its blocks was kept.

**First attempt.** It took every named image without a recorded identity for blank. `TestImageOfForgottenVolumeIsKeptBeforeItIsOverwritten` then lost flushed writes:
if both nodes and the witness are restored to before the peer joined, the catalogs look the same, and only that image has the later writes.

**Fix.** The primary tells the two apart. An entry records the witness incarnation of its creation. A primary that holds the lease in that incarnation, without a forced promotion since,
has every acknowledged write, and names the volume in the merge. An image that the peer has never opened is then blank, and so is that of a volume which the peer has not finished.

**What remains.** Without that proof the bytes are kept as before, as far as there is room: after a change of the incarnation, for a volume from before format 4, and for a used device's range that was added while its node was away.

**Tests.** `TestEarlierContentOfAbsentPeersNamedImageIsNotKept`, `TestVolumeThatOnlyCurrentPeerHasFinishedIsIncomplete`.
