# O87: after an upgrade, the node does not know idle readers

**Found by** a model that tested the fixes of the hooks. After the upgrade from 009fd02, a domain with only a read-only disk is reported as having started none. One with a hot-plugged read-only disk is not suspended without quorum.
With libvirtd down, that one survives a demotion, and one that has unplugged its read-only disk is killed. No reader can write.

**Cause.** Format 3 records no readers, and QEMU reconnects only at its next request, which ends the first two faults.

**Fix** of the false report. QEMU cannot finish its start without opening its NBD disks. So a process that the node does not know, and that has no vhost-user disk, is waiting only while libvirt is starting it, or while `qemu-vms` sees its first process.

**Test.** `TestRunningNBDVMThatTheNodeDoesNotKnowIsNotWaiting`.

**Fix** of the missed suspension. The hook also asks libvirt about each process whose domain has a definition. One without a definition is not started on the peer, so it has no second instance.
While libvirtd is down, the hook still knows only what the node and the command line tell, as the manual says.

**Test.** `TestDefinedDomainWithAHotPluggedDiskIsSuspendedAlthoughTheNodeDoesNotKnowIt`.
