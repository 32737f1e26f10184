# S167: on a full XFS, discards succeeded and freed nothing

**Found by** a model that tested the clients with real file systems. **State:** fixed.

**How it showed.** After scattered writes to a thick volume had left XFS without a free block, every discard of a sparse volume succeeded, and its image kept its size.

**Cause.** XFS needs a few free blocks to punch a hole. After that `ENOSPC` the discard overwrote the range with zeros.

**Fix.** The punch is repeated with space from `metadata/reserve`, if the image is on the same XFS. It uses only the part for the growth of metadata, and each discard refills the reserve.

**Cost.** A sync of the reserve for each such punch. The reserve may stay short until a discard frees enough: 44 KiB after the test's small discards, which is why the refill was added.

**What remains.** An image on another XFS than the metadata has no reserve, nor has a node that has used its reserve up. Their discards still only write zeros until a few blocks are free.

**Test.** `TestDiscardFreesSpaceOnXFSWithoutFreeBlocks`.
