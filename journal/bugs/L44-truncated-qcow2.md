# L44: a qcow2 file that lacked part of its last cluster was imported with zeros

**Found by** a model that tested the manual's limits. **State:** fixed.

**How it showed.** With 60 KiB missing, the import exited with 0 and 15 blocks read as zeros. With clusters of 2 MiB it was 511 blocks.

**Cause.** QEMU reads bytes beyond the end of the file as zeros, and `qemu-img check` tolerates a partly present last cluster.

**Fix.** The importer walks the L1 and L2 tables, and requires that the file holds each table and the last byte that any entry refers to.

**Rejected.** `image-end-offset` of `qemu-img check` exceeds the length of some intact files, such as an empty image. The finder proposed `qemu-img map`, but that gives no offset for a compressed cluster, and does not list the tables.

**Cost.** At first, an intact compressed image whose file ends within its last sector was refused too. I took those for rare, which was wrong: see [O38](O38-intact-compressed-qcow2-refused.md).

**Test.** `TestQCOW2ImageThatLacksPartOfItsLastClusterIsRefused` in `internal/importer`, for eight kinds of image. The finder's script passes with both cluster sizes.
I first included clusters of 512 bytes with one byte missing, which the fix accepts. That case was wrong: `qemu-img compare` finds such a file identical to its source, so its last cluster holds no data.
