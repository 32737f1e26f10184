# O78: a deleted import leaves its image

**Seen once by** a model that tested the fixes of the catalog. **State:** fixed.

**How it shows.** A node was killed during the deletion of an unfinished import, and the image file stayed in `volumes/`.

**Cause,** of the case that the script shows; the finder's own run was not repeated. A node creates a volume's image and metadata before its catalog lists the volume. If it is killed in between, and the volume is deleted before it returns,
it gets only a tombstone, for whose ID it has no entry. So `deleteVolumes` removes nothing, and no warning names the file. The same holds for `volume create`. The image has no data, but a thick one may hold space.

**Fix.** The volume's state file names its image by path and identity. For a new tombstone without an entry, the node removes that image and the metadata, if the image is that very file, is in `volumes/`, belongs to no listed volume, and is blank.
Anything else stays, since a lost catalog may have had the volume. An earlier review had missed the state file, and asked for a further step in every creation.

**What remains.** A kill before the first state file still leaves a blank image, which nothing identifies as the volume's. The metadata of a volume with a named image stays too.

**Test.** `TestDeletionRemovesOnlyBlankImageOfInterruptedCreation`. The former expected failure, which delays the catalog's sync and kills the secondary, passes.
