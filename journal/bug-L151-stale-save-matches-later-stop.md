# L151: a stale save was admitted if a later VM had issued as many requests

**Found by** a model that tested the fixes on the clients' side. **State:** fixed on vhost-user.

**How it showed.** A VM was saved, booted instead, and ended. The restored save then overwrote the second boot's block.

**Cause.** The fix for [L51](bug-L51-restore-vm-over-changed-volume.md) identified a save by its queues' positions, which two boots of one guest often repeat.

**Fix.** A stop is identified by a checksum of each queue's position and descriptor table. A save is refused if the same checksums were also recorded before a write.

**Cost.** If two boots leave identical tables, the later save is refused too. So is a VM that runs before its queues have started, as when its connection is lost during the restore.

**Left.** The record has four stops. A guest whose boots all leave identical tables is admitted once the stop of its save has been dropped.

**Rejected.** A random value in the used ring would identify a save exactly, but every slot may hold an element that the guest has yet to read.

**Test.** `TestRestoredVMIsAdmittedOnlyWithoutALaterWrite`.
