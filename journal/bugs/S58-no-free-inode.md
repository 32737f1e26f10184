# S58: no free inode

**Found by** a model that followed reports from the field.

**How it shows.** Without a free inode, writes to thick volumes fail on both nodes, with no warning.

**Cause.** Trimming a log stores the state file through a new temporary file, and the reserve holds only bytes.

**Fix.** The node keeps an empty file, `spare`. If it cannot create a temporary file, it writes the content there, and exchanges the two files with `RENAME_EXCHANGE`. A stock of files to delete was rejected, because the process that has used up the inodes would take each freed one. `status` and `DiskFillingUp` warn below 64 free inodes.

**Test.** `TestReplacementSucceedsWithoutFreeInode`, `TestStatusWarnsBeforeInodesRunOut`.

**Left.** New files, such as those of the quarantine, still need an inode.
