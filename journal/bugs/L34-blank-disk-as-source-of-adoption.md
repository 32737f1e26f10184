# L34: a blank replacement was the source of an adoption

**Found by** a model that tested the operator's commands.

**How it showed.** The primary's disk died during `volume adopt`, and was replaced by the runbook. The resync copied the blank disk over the peer's intact image, without a report,
and the repeated command succeeded with zeros.

**Cause.** The catalog named a *node* as the origin. Until the adoption has stored checksums, nothing else describes the content, so whatever image that node had was the source.

**Fix.** The origin sets `is_origin_replaced` in the volume's entry when it opens an image with another identity, a short or blank one, or one that `accept-image` has given up,
and when it has to create the volume again. Merges keep the flag. While such an adoption is unfinished, no scan touches the volume, the resync defers it, `status` warns, and the command fails with the way out:
delete the volume, which keeps both images, and adopt again.

**Cost.** An interrupted adoption must also be deleted and started again if its image was always blank, or if only the origin's data directory was lost.
Such a start reads a blank device in full. One more field in the catalog, and in the reply to `catalog.apply`.

**Tests.** `TestReplacedOriginIsNoSource` and `TestReplacedOriginThatServesAloneIsNoSource` in `test/simulation`. `TestAdoptionContinuesAfterPowerLossOfOrigin` is their control.

**Rejected.**

- Honouring the origin's `Outdated` and `Restored` marks. The end of a resync clears them, and a blank image gets none while no checksum contradicts it.
- Making the peer the source. Its image may be half an earlier customer's, and no record says whether the two were equal.
- Rejecting every block of the origin. That takes a durable write on both nodes for each 128 KiB, during which the pair cannot fail over.

**What remains.** An image that another program overwrites in place with other data, or truncates under the running daemon, keeps its identity and its metadata.
For blocks without a checksum yet, that is taken for the adopted content.
