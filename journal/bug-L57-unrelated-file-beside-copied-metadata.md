# An unrelated file beside a copied `metadata/` was overwritten

**Found by** a model that reproduced suspected bugs. A file of 320 MiB with the name of a default image was overwritten, and 64 MiB of it did not fit the quarantine.

**Cause.** The images of a data directory that is copied file by file are new files, so the node exempted them from every comparison of content.

**Fix.** They are compared like any other replaced file. A true copy passes by its sample of at most 4.2 MiB.

**Cost.** A copy that was taken from a running node needs `accept-image` if more than 192 MiB of an image are newer than the copied metadata.

**Unusable metadata.** The first attempt removed the exemption altogether, but a restore of the whole directory without a reboot makes the restored log unusable, and must need no operator
(`TestFileByFileRestoreWithoutRebootNeedsNoOperator`). The checksum table of such a restore is intact, so the file must now hold some of its data. Without usable state files, the file is refused until `accept-image`.

**What remains.** The exemption of a log that the run directory has repaired stays: see [S79](bug-S79-restored-directory-is-refused.md). A restored image whose blocks have all changed since, and an unrelated file, both match no checksum.
Such a file is [repaired like a restored image](bug-S100-large-restore-stops-at-quarantine.md), and saved as far as the quarantine has room.

**Tests.** `TestUnrelatedFileBesideCopiedMetadataIsRefused`, `TestUnrelatedFileBesideUnusableCopiedMetadataIsRefused`.

**Expected failure.** `L57-unrelated-file-beside-restored-metadata.py` loses the 64 MiB of such a file that do not fit the quarantine. After a reboot, nothing is lost.
