# L123: a repeated adoption overwrote the original image

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A failover interrupted `volume adopt` before the peer had its entry. The error advised running the command on the other node, where it copied that node's obsolete image over the original.

**Cause.** The merge dropped the unfinished adoption, and with it the origin. The advice was that of every command on a secondary.

**Fix.** The merge keeps the adoption, so the new primary refuses to finish it. It is dropped only if that node cannot open its own image, so that a wrong path does not keep the pair degraded.
If the operator has adopted on the new primary before the old one returns, the original image is kept like that of any superseded volume. `adopt` on a secondary advises a switchover.

**Cost.** In that last case the volume gets an image in the old primary's data directory.

**Tests.** `TestAdoptionThatPeerHasMissedKeepsItsOrigin`, `TestAdoptionOnNewPrimaryDoesNotUseOriginalImage`, `TestAdoptionWithWrongPathDoesNotPreventReadmission`.
