# O87: after an upgrade, the node does not know idle readers (partly open)

**Found by** a model that tested the fixes of the hooks. After the upgrade from 009fd02, a domain with only a read-only disk is reported as having started none. One with a hot-plugged read-only disk is not suspended without quorum.
With libvirtd down, that one survives a demotion, and one that has unplugged its read-only disk is killed. No reader can write.

**Cause.** Format 3 records no readers, and QEMU reconnects only at its next request, which ends the first two faults.

**Fix** of the false report. QEMU cannot finish its start without opening its NBD disks. So a process that the node does not know, and that has no vhost-user disk, is waiting only while libvirt is starting it, or while `qemu-vms` sees its first process.

**Test.** `TestRunningNBDVMThatTheNodeDoesNotKnowIsNotWaiting`.

**Open.** The other faults. Asking libvirt about every QEMU process would find the hot-plugged disk, but adds a query for each unrelated domain to every check and suspension. With libvirtd down, the node has no source for the answer.

**Expected failure.** `O87-upgrade-forgets-idle-reader.py` shows a hot-plugged reader that is not suspended, which needs the upgrade.
