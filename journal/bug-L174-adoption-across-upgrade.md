# L174: An adoption after an upgrade dropped logged writes

**Found by** a model that tested the fix of [L53](bug-L53-adopt-after-lost-catalog.md).

**Symptom.** A sole node of format 3 crashed and lost its catalog. The new version adopted the image without 3 of 20 flushed writes, and reported nothing.

**Cause.** A state file of format 3 names no image, and the adoption ignored such a volume.

**Fix.** The adoption compares the image with that volume's checksums, and replays the payloads if all match. It fails if the content decides nothing: a few blocks differ, or the volume has no other data.
The blocks of the payloads do not count, since reads of any file see them, and a blank image would receive another guest's data.

**Cost.** The adoption reads the image once more.

**What remains.** Of two images with equal data, the first that is adopted gets the writes.

**Test.** `TestAdoptionFindsUnnamedImageByContent`.
