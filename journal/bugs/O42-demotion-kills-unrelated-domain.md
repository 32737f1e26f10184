# O42: demotion killed a domain that no longer had a disk of the pair

**Found by** a model that tested the hooks.

**Cause.** The fix of O05 took a socket on QEMU's command line for a disk whenever libvirtd did not answer. That is wrong after an unplug or a block copy.

**Fix.** SIGKILL needs evidence: the process owns a volume, or libvirt shows its disk. Otherwise the process is left alone, and the hook fails.

**Cost.** While libvirtd does not answer, a domain with only read-only or fenced disks is not killed. It cannot write, stays suspended if it was, and the failed hook is a problem.

**Test.** `TestDemotionWithoutLibvirtKillsOnlyOwners`. `TestDomainsStopWhileLibvirtIsStuck` now passes the owner in `TWINDISK_VM_PIDS`, as the daemon does.

**Rejected.** A list of the processes that have detached would still need a guess for those that it lacks.

**Partly undone.** That cost let a VM run on both servers (O53, O54). The hook now spares a domain only if libvirt's last answer showed no disk of this node, so this bug remains if libvirtd fails
between the unplug and the hook's next run (5 s with `on_check`). `TestDomainsStopWhileLibvirtIsStuck` has its first form again, and the other test is now `TestDemotionWithoutLibvirtSparesOnlyDomainsLastSeenWithoutADisk`.

**The rest is fixed** with O59: the daemon sees the unplug itself, so no run of the hook is needed in between. That test now passes the domain in `TWINDISK_DETACHED_PIDS`.
