# L127: after an upgrade, a missing mount made intact blocks unreadable for good

**Found by** a model that tested the operator's tools.

**How it showed.** A sole node of an earlier release boots with the new one while its images are not mounted, and its peer returns. After the right disk is back, the blocks that it had written alone still failed their reads.

**Cause.** The resync beside the blank substitute rejected them, and a CRC32C never counted for a rejected copy, since an earlier version may have the same one.

**Fix.** A rejection no longer stores a CRC32C that a refused copy already matches. So a rejected copy that matches its CRC32C has changed since. It stands, and is reported as `unverified`, unless the other copy has the same CRC32C
or the node was rejected for a missed write.

**What remains.** Blocks whose old and new versions have one CRC32C, such as ext4's metadata, still need `repair --accept-loss`.
The returning image may be the original with the new version, or a backup with an earlier one. Both match the only checksum that 0.3.0 has stored, and the node has recorded the substitute's identity since. No further fix was tried.

**Tests.** Two cases of `TestDecideOnEvidenceOfEarlierFormats`, and the finder's script.

**A failed attempt.** The first version required the image to be marked as replaced. A returning original is not, because it matches every checksum that counts.

**Expected failure.** `L127-returned-image-with-equal-crc32c.py` gets EIO for one such block. A block whose versions have different CRC32Cs is served.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) needs every image to replace its CRC32Cs. It refuses a directory without them, and changes nothing. `TestConversionOfFormat3WaitsForUnmountedImage` in test/upgrade has the history.
