# O84: a later user of a shared volume keeps a VM off

**Found by** a model that tested the fixes of the hooks. Two definitions have their own disks and one read-only volume. The first VM crashes, or must restart, or has never run. The second starts and powers off. The first then counts as off, and the pair is healthy.

**Cause.** One powered-off volume makes a definition off, and the node linked only processes that had the volume at the same time.

**Fix.** A VM that has crashed or must restart is listed by name (O82), and is never off. It has no cost.

**Second fix.** A definition that had never run still counted as off. Now a read-only disk counts only for a definition that has no writable one of this node.
That alone would restart a powered-off VM whose guest never started its writable disk, but that VM is now [off by name](O90-plugged-volume-starts-off-vm.md).

**Rejected.** Requiring that the name has run would start a powered-off VM whose definition was renamed. Omitting unwritten volumes in the node would start a VM that only reads.

**Left.** `qemu-vms` recognizes a read-only disk only if one argument has both that option and the export. A definition with only read-only disks is off when their owner is.

**Tests.** `TestLaterUserOfAVolumeDoesNotHideACrash`, `TestSharedVolumeDoesNotHideAVMThatHasNeverRun`, `TestReadOnlyDiskKeepsADomainOffOnlyWithoutAWritableOne`.
