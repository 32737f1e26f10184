# A restart during a rebuild left a thick volume sparse

**Found by** a model that tested the operator's commands.

**How it showed.** The pair was healthy, and 1.75 of 64 MiB were allocated.

**Cause.** Only the attempt that created the image allocated it.

**Fix.** The same as for [a missed growth](S65-thick-growth-stays-sparse.md).

**Cost and limits.** See there.

**Test.** `TestRebuildResumesAllocation`.
