# L261: a save is not refused after its vhost-user connection has ended without a clean stop

**Found in** QEMU's source, and then reproduced as far as the save. **State:** fixed.

**Cause.** If the back end is gone when QEMU before 10.1 stops a queue, it takes the used index as the queue's position. After completions out of order, the restored VM repeats a finished request and misses another.
QEMU 7.2 also starts a paused VM's queues when it reconnects, and does not stop them again for a save.

**Rule.** A grant records in the run directory that a queue runs, from its first start until a `GET_VRING_BASE` leaves no running queue and no request in the in-flight region. `PrepareTransfer` refuses a VM with such a grant.
The VM can be saved once it has run with its disk. The attachment model has the field, as the rule `StoredRunningQueue`. It must be stored: after a restart, a paused VM's new connection says nothing about the earlier one.

**Tests.** `TestVMThatWasPausedWithoutItsDiskIsSavedOnlyAfterItHasRun` in `test/attach`, whose save completed without the rule, and `TestRegionReportsRequestsUntilTheyArePublished`. No test restores such a save.
