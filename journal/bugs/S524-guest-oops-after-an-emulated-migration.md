# S524: an emulated guest crashed right after its migration

**Found by** one run of `from-a/stopped/kill-daemon-of-source`, at a load average of 260 on 20 CPUs. **State:** open. The cause is probably in QEMU's emulator, and that is not proven.

**How it showed.** The guest on vhost-user had a kernel oops in `fsync`, in task context, as soon as it ran on the destination. The test's log had cut off the first oops, and now keeps it.
The copy had lasted 6 s, with a downtime limit of 5 ms and auto-converge. The node was killed only after the queues had stopped, and the new one started after the memory had been sent.

**What was tried.** A wrong dirty log would leave the two ends with different memory. So both were compared after each migration, with the same guest and the destination paused:

| Disk | Downtime limit | Migrations | With a different page |
|---|---|---|---|
| twindisk, vhost-user | 5 ms | 143 | 0 |
| twindisk, NBD | 5 ms | 143 | 0 |
| A file, without twindisk | 5 ms | 1,122 | 0 |
| The same, with auto-converge starting at 90% | 2 ms | 381 | 1 |

So QEMU 7.2 by itself can lose a store of an emulated guest, also with the memory size that avoids its known bug. A reading of the dirty log and of a queue's stop found no fault.

**What would settle it.** The comparison over thousands of migrations under KVM.
