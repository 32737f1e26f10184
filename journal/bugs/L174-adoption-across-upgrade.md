# L174: An adoption after an upgrade dropped logged writes

**Found by** a model that tested the fix of [L53](L53-adopt-after-lost-catalog.md).

**Symptom.** A sole node of format 3 crashed and lost its catalog. The new version adopted the image without 3 of 20 flushed writes, and reported nothing.

**Cause.** A state file of format 3 names no image, and the adoption ignored such a volume.

**First fix.** The adoption replayed the payloads into an image that matched all of that volume's checksums. Of two images with equal data, the first that was adopted got the writes,
and one damaged block dropped them ([L193](L193-adoption-beside-stray-block.md)).

**Fix.** That comparison is gone. The adoption fails until an operator names the image in `volumes/ID.image`.

**Cost.** That step, also for an image without a twin.

**Test.** `TestAdoptionRefusesUndecidedImageUntilOperatorAssignsPayloads`, in the case "an image that may have an equal twin".
