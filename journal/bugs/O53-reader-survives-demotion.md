# O53: a domain that owned no volume survived a demotion while libvirtd was down

**Found by** a model that tested the hooks. The domain then ran on both servers.

**Cause.** The fix of O42 killed only the owners of volumes when libvirtd did not answer. Readers and fenced VMs are no owners.

**Fix.** Without an answer, the hook again kills each QEMU whose command line names a socket of this node. It spares one only if libvirt's last answer showed no such disk.
Each run of the hook that asks libvirt, `on_check` included, records that as an empty directory in the run directory.

**Cost.** A domain is killed if libvirtd fails between the unplug of its last disk and the hook's next run.

**What remains.** While libvirtd is down, a domain that owns no volume survives if its disk was hot-plugged, and either its command line names no socket or the hook has not run since.
The failed hook is then a problem in `status`.

**Tests.** `TestDomainsStopWhileLibvirtIsStuck`, again without `TWINDISK_VM_PIDS`, and `TestDemotionWithoutLibvirtSparesOnlyDomainsLastSeenWithoutADisk`.

**Replaced** by the fix of O59, which also covers the hot-plugged disk.
