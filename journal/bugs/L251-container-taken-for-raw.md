# L251: A container was imported or adopted as a raw disk

**Found by** a model that tried the product as an operator. **State:** fixed.

**Symptom.** `import --format raw` took VMDK, VHDX, VHD, VDI, gzip and xz files, and `adopt` took qcow2. The command succeeded, and the VM did not boot.

**Cause.** Only `import` looked at the header, and only for qcow2. It offered no other format, so operators chose `raw`.

**Fix.** One table of signatures, `imageformat`, serves every way in: a file, an NBD export, and the adoption in the daemon. It only refuses, and never selects a parser.
A fixed VHD has its signature only in its last sector, so both ends are read. `import` now converts the formats below when they are named.

`qemu-img convert` exits with 0 and writes zeros in several cases, so naming a format was not enough:

| Case | Check |
|---|---|
| A VMDK descriptor, or a sparse header without a capacity, makes QEMU open the files that it names | Refused from the header, before any tool runs |
| QEMU reads a differencing VHD as if its parent were empty | Refused from the footer's type |
| A backing file | `qemu-img info`, which does not open it |
| Data beyond the end of a cut file | `qemu-img check`, and the offsets of `qemu-img map` |
| A qcow table beyond the end; a VHDX that is cut within its last sector | Their own checks. The map alone was my first guess, and the sweep of lengths in `TestTruncatedContainerYieldsNoOtherContent` refuted it for both |

**Rejected.** Probing with `qemu-img info` runs every parser on a guest's bytes, and knows no archives. Decompressing in the command would triple its work, since it reads each source twice.
QEMU only reads dmg, Bochs and cloop, so no test could make such a file. They are refused, with `qemu-img convert` as the remedy.

**Tests.** `container_test.go` in `importer`, and `TestContainerIsImportedByItsFormatAndNotAdopted`.
