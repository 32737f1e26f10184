# `accept-image` failed in an empty data directory

**Found by** a model that tested the operator's commands.

**How it showed.** Step 3 of "Replace a disk" ended with "no such file or directory".

**Cause.** Only the daemon created `metadata/`.

**Fix.** The command creates it, and as root gives it the owner of the data directory.

**Cost and limits.** The data directory itself must exist.

**Test.** `TestImageIsAcceptedInEmptyDataDirectory`.
