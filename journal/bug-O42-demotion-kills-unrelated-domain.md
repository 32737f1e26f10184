# O42: demotion killed a domain that no longer had a disk of the pair

**Found by** a model that tested the hooks.

**Cause.** The fix of O05 took a socket on QEMU's command line for a disk whenever libvirtd did not answer. That is wrong after an unplug or a block copy.

**Fix.** SIGKILL needs evidence: the process owns a volume, or libvirt shows its disk. Otherwise the process is left alone, and the hook fails.

**Cost.** While libvirtd does not answer, a domain with only read-only or fenced disks is not killed. It cannot write, stays suspended if it was, and the failed hook is a problem.

**Test.** `TestDemotionWithoutLibvirtKillsOnlyOwners`. `TestDomainsStopWhileLibvirtIsStuck` now passes the owner in `TWINDISK_VM_PIDS`, as the daemon does.

**Rejected.** A list of the processes that have detached would still need a guess for those that it lacks.
