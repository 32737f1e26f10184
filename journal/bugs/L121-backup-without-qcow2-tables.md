# L121: `back-up-vm` succeeds with a file that restores as zeros

**Found by** a model that tested the operator's tools.

**How it showed.** The backup disk became full, or failed one write, just as the copy ended. The runbook's script exited with 0, and so did the import of its file. Every block of the restored volume was zero.

**Cause.** `qemu-img convert` 7.2 keeps the L2 tables in memory until it closes the file, and only prints an error of that last write.

**Fix.** The script and the manual's example compare the file with the snapshot before they rely on it. `qemu-img check` was rejected, because it only infers the loss from leaked clusters.

**Cost.** A backup reads the snapshot's data twice, and keeps the snapshot for longer. `qemu-img compare` has no rate limit, and reads with one request at a time. A first attempt with QEMU's throttle filter failed the tests, and made the script hard to read.

**Since 0.5.0,** `backup create` replaces the script. It reads each file back, and compares it with a digest of what the snapshot sent.

**Test.** `TestBackupFailsIfItsFileDoesNotReadBack` and `TestFullTarget`.
