# An unrelated file beside a copied `metadata/` was overwritten

**Found by** a model that reproduced suspected bugs. A file of 320 MiB with the name of a default image was overwritten, and 64 MiB of it did not fit the quarantine.

**Cause.** The images of a data directory that is copied file by file are new files, so the node exempted them from every comparison of content.

**Fix.** They are compared like any other replaced file. A true copy passes by its sample of at most 4.2 MiB.

**Cost.** A copy that was taken from a running node needs `accept-image` if more than 192 MiB of an image are newer than the copied metadata.

**Unusable metadata.** The first attempt removed the exemption altogether, but a restore of the whole directory without a reboot makes the restored log unusable, and must need no operator
(`TestFileByFileRestoreWithoutRebootNeedsNoOperator`). The checksum table of such a restore is intact, so the file must now hold some of its data. Without usable state files, the file is refused until `accept-image`.

**A repaired log.** The run directory repairs a log that is restored without a reboot, so an image that was restored with it need not match: see [S79](S79-restored-directory-is-refused.md).
That exemption now needs some matching data too. A file without any is saved in the quarantine before the node starts, or refused until `accept-image` if it has over 192 MiB.
The first version of this missed a log that is repaired and still unusable, as after a clean stop. It also refused a true backup: see [S147](S147-restored-rewritten-volume-is-refused.md).

**What remains.** A file that shares some blocks with the volume is repaired like a backup, and saved as far as the quarantine has room.

**A fix that was undone.** The repair of such a file waited for room, like that of [a possible clone](L56-clone-passes-sample.md). That left a true restore without redundancy: see [S180](S180-waiting-repair-leaves-one-copy.md).
A backup whose blocks have all been rewritten since, but for a few, has the same evidence, and must catch up.

**Expected failure.** `L57-related-file-beside-restored-metadata.py`.

**Tests.** `TestUnrelatedFileBesideCopiedMetadataIsRefused`, `TestUnrelatedFileBesideUnusableCopiedMetadataIsRefused`, `TestLargeUnrelatedFileBesideRepairedLogIsRefused`.

**Closed** by [the rule of identity](../design/image-identity.md). Another inode is not the image, whatever it holds. Test: `TestOtherFileAtDefaultPathIsRefusedWhateverTheMetadata`.
