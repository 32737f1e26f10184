# S1071: a node that only forwards ignores its returned log disk

**Found by** a model that wrote none of the code, when it tried to break the fix of [S694](S694-forwarding-node-never-retries-its-disk.md). **State:** open, without a test.

**How it shows.** A node with a VM restarts while the disk of its `log_directory` fails for 9 s, or while its data directory fails reads. It restarts once in vain, and then stays excluded for as long as it has a VM. `status` advises a restart.

**Cause.** `restartOnceWritable` only writes a file to `metadata/`, which never fails here.

**Proposed fix.** Probe `log_directory` too, or restart with a delay that doubles.
