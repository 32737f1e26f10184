# L42: `import` accepted an existing volume that was smaller than the image

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** A repeated import of a source that had grown by zeros exited with 0, and the volume kept its old size.

**Cause.** `qemu-img compare` takes the missing end of the shorter image for zeros, and nothing compared the sizes.

**Fix.** The volume's ready size must equal the image's size, rounded up to a block. A larger volume does not match either.

**Test.** `TestExistingVolumeOfAnotherSizeDoesNotMatch` in `internal/importer` fails without the fix. The finder's script passes.
