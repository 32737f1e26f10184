# O78: a deleted import leaves its image

**Seen once by** a model that tested the fixes of the catalog. **State:** open.

**How it shows.** A node was killed during the deletion of an unfinished import, and the image file stayed in `volumes/`.

**Cause,** of the case that the script shows; the finder's own run was not repeated. A node creates a volume's image and metadata before its catalog lists the volume. If it is killed in between, and the volume is deleted before it returns,
it gets only a tombstone, for whose ID it has no entry. So `deleteVolumes` removes nothing, and no warning names the file. The same holds for `volume create`. The image has no data, but a thick one may hold space.

**Why it is open.** The tombstone of an unfinished volume has no name. An unlisted blank image may also be an operator's, or that of a volume which a lost catalog had, so removing it would be a guess.
A fix must store the name and the image's identity before the catalog lists the volume, which adds a step to every creation. It was not built.

**Expected failure.** `O78-image-left-after-deleted-import.py` delays the catalog's sync, and kills the secondary. After a kill that follows the import, the image is removed.
