# L193: an adoption across the upgrade drops flushed writes beside one damaged block

**Found by** a model that tested the fixes of the replay and the probe. It is fixed.

**How it shows.** A sole node of 0.3.0 crashes with flushed writes in its group log, and loses its catalog. One bit of a never written block is flipped.
After the upgrade, `volume adopt` exits with 0, and 3 of 20 flushed writes read as old, with no report or warning.

**Cause.** `compareChunk` returns `Differs` for one nonzero block whose checksum is that of zeros, although 980 blocks match, and `completeImageBeforeAdoption` ignores `errForeignImage`.

**Did a fix cause it?** No: 9bbb4f7 shows it too. It is a case that the fix of [L53](L53-adopt-after-lost-catalog.md) left.

**Fix.** Content neither proves that a file is a volume's image ([L174](L174-adoption-across-upgrade.md)) nor that it is not. So only the state file or an operator names the image.
An adoption fails while a volume with payloads has no such name, unless the file is too short or another volume's. The operator writes the path to `volumes/ID.image`, and the error gives the evidence.
A damaged or truncated copy at the recorded path, and a copy at another path, were ignored in the same way, and now fail too.

**Rejected.** A threshold of differing blocks. Clones of one template differ in few, and a small damaged image in most.

**Cost.** An operator's step for each such volume, and until then most adoptions on that node fail.

**Test.** `TestAdoptionRefusesUndecidedImageUntilOperatorAssignsPayloads`.
