# An unrelated file beside a copied `metadata/` was overwritten

**Found by** a model that reproduced suspected bugs. A file of 320 MiB with the name of a default image was overwritten, and 64 MiB of it did not fit the quarantine.

**Cause.** The images of a data directory that is copied file by file are new files, so the node exempted them from every comparison of content.

**Fix.** They are compared like any other replaced file. A true copy passes by its sample of at most 4.2 MiB.

**Cost.** A copy that was taken from a running node needs `accept-image` if more than 192 MiB of an image are newer than the copied metadata.

**What remains.** The exemption stays if the volume's metadata is unusable too, since nothing is left to compare with. The first attempt removed it altogether, but a restore
of the whole directory without a reboot makes the restored log unusable, and must need no operator (`TestFileByFileRestoreWithoutRebootNeedsNoOperator`).
The checksum table of such a restore is intact, and could still be compared. That was not tried.

So does the exemption of a log that the run directory has repaired: see [S79](bug-S79-restored-directory-is-refused.md).

**Test.** `TestUnrelatedFileBesideCopiedMetadataIsRefused`.
