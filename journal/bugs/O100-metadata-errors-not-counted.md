# O100: write errors on metadata files were not counted in `disk_errors_total`

**Found by** a model that checked histories against every promise.

**How it showed.** One `EIO` on the primary's superblock restarted every VM on the peer. Seconds later the pair was healthy, and `TwindiskDiskErrors` had no input. An error of one copy of a volume's log left no trace either.

**Cause.** Each caller counted its own errors, and only those of images, of the group log and of failed requests did.

**Fix.** `metadata.ErrorCounter` wraps the pair's file system, and counts every failed operation below the metadata directory, also one that a mirror or a retry hides.
It is a counter of its own, because a scan takes a change of the replicas' counter for a failed write of an image.

**Cost.** One more indirect call in each submission and completion of a log write, which was not timed. An error that also fails a request or the group log counts more than once.

**Test.** `TestWriteErrorOfEachMetadataFileIsCounted` in `test/simulation`.
