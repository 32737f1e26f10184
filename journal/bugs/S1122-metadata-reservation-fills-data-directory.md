# S1122: the metadata reserved for sparse volumes fills the data directory

**Found by** a model that wrote none of the code, in a test of the fix of [S16](S16-full-data-directory-fails-sparse-volumes.md). No release had it. **State:** fixed, by undoing that reservation.

**How it showed.** The data directory was a 1 GiB ext4, and the images were elsewhere. After an upgrade with eight sparse volumes of 100 GiB, its 931 MiB of free space were gone on both nodes, and `volume create` failed.
The growth of a sparse volume to 1 TiB failed, and left no free space either. A secondary that had missed such a growth filled its disk, and never rejoined.

**Cause.** Each volume checked by itself that a quarter of the free space would remain, and a start loads volumes in parallel. The state was then stored as thick, so a growth allocated without any check. ext4 keeps what a failed `fallocate` has allocated.

**Fix.** A sparse volume reserves nothing again. The same upgrade leaves 930 MiB free after 48,000 scattered writes, and the growth succeeds.

**Not chosen.** One check at a time, and a sparse growth. By calculation, three of the eight volumes would still take 800 MiB for blocks that may never be written, from the volumes that are written.
A limit that is safe would have covered only data directories that are far from full. S1122 needs only plain use, and S16 a disk that is full already.

**Cost.** S16 is open again.

**Test.** `TestSparseVolumeOnOtherFileSystemAllocatesNoTableInAdvance`. It replaces the reservation's three tests: `TestSparseVolumeOnOtherFileSystemAllocatesItsMetadata`, `TestSparseVolumeOnOtherMediumNeedsNoSpaceForMetadata` and `TestMetadataThatDoesNotFitStaysSparse`.
