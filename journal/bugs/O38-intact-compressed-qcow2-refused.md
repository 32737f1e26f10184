# O38: an intact compressed qcow2 image was refused as truncated

**Found by** a model that tested the fix of L44, which had caused it. **State:** fixed.

**How it showed.** `import` refused the target of QEMU's `blockdev-backup` with compression, and 23 of 132 intact random images.

**Cause.** The check required whole sectors of compressed data. Only `qemu-img convert` pads the last one.

**Fix.** If the file ends within a compressed cluster's sectors, the importer decompresses that cluster, and accepts it if it is whole.

**Test.** `TestCompressedClusterMayEndWithinASector` in `internal/importer`, with both compressions, fails without the fix. The finder's script passes.
L44's test no longer cuts one byte off a padded image, since that byte is padding. The new test cuts into the data of an unpadded one instead.
